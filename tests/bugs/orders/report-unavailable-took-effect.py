"""One attempt at `Report`, at a follower whose links to the leader break just then. `unavailable` must mean no effect.

The follower stops hearing the leader, and its own connection to the leader is reset once the write has gone out.
--control leaves out the reset.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, calls, main, records, until
from harness.hand import Hand
from harness.linked import Linked


def check():
    c = Linked(hands=1)
    c.start("scheduler-1")
    hand, pool, answers = Hand(c, "h00").start(), ThreadPoolExecutor(1), []
    for _ in range(6):
        cycle = c.gate()
        c.wait_healthy()
        leader = c.leader()
        follower = next(n for n in c.members if n != leader)
        got = hand.client.at(
            follower, "ReadSetpoints", calls.ReadSetpointsRequest(area="h00", cycle=cycle)
        )
        result = records.Verification(verdict=records.VERDICT_PASSED)
        report = records.AreaReport(
            area="h00",
            incarnation=hand.incarnation,
            cycle=cycle,
            schedule_id=got.schedule_id,
            verification=result,
        )
        is_saved = lambda: (
            cycle not in c.admin.at(leader, "Watch", calls.WatchRequest(area="h00")).owed
        )
        c.links.set([(leader, follower)], out=False)
        c.links.set([(follower, leader)], back=False)
        sent = pool.submit(hand.client.at, follower, "Report", report, 10)
        until(is_saved, 0.2, 0.005)
        c.links.set([(follower, leader)], back=True, reset=not CONTROL)
        error = sent.exception()
        c.links.heal()
        c.wait_healthy()
        answers.append(error.kind if error else "ok")
        if error and error.kind == "unavailable" and cycle not in hand.view().owed:
            return (
                False,
                f'the only attempt got "{error}", yet its result for cycle {cycle} is saved and stands',
            )
    return True, f"the answers were {answers}"


main(check)
