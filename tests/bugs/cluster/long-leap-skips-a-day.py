"""R1 and R7: however many clocks jump, and for however long, the harm ends with the fault.

The schedulers start while the replicas' clocks are a day ahead, and publish one of tomorrow's cycles. The clocks are
then put right. With `--all` the other machines' clocks leap too. `--control` shifts no clock.
"""

import sys
import time

from harness import CONTROL, PERIOD_S, Cluster, calls, iso, main, records, shims, unix, until

LEAP_S = 0 if CONTROL else 86_400


def check():
    c = Cluster(areas=2, with_ties=False, scheduler_config="[clock]\n", prepare=shims.right_clocks)
    others = [*c.areas, *c.schedulers] if "--all" in sys.argv else []

    def shift(seconds):
        for who in [*c.members, *others]:
            shims.shift_clock(c, who, seconds)

    def feed(ahead_s):
        for area in c.areas:
            c.deliver(area, "profiles.csv", c.held(area, "profiles.csv"))
            c.meter(area, 2.1, time.time() + ahead_s)
            c.charge(area, time.time() + ahead_s)
        time.sleep(2)
        read_at = [unix(c.view(it).status.metered_at) for it in c.areas]
        return all(abs(time.time() + ahead_s - it) < 5 for it in read_at)

    def play(ahead_s):
        c.expect("the readings", lambda: feed(ahead_s) and all(map(c.has_summary, c.areas)))
        start, cycle = unix(c.cycle().start), c.gate()
        c.expect("every result", lambda: all(c.result(it, cycle) for it in c.areas))
        return start, cycle

    shift(0)
    c.go_live(read_at=time.time())
    first = play(0)
    c.stop(*c.schedulers)
    shift(LEAP_S)
    c.start(*c.schedulers)
    ahead_s = lambda: unix(c.cycle().start) - time.time()
    c.expect("the skip", lambda: ahead_s() > LEAP_S)
    play(LEAP_S)

    shift(0)
    if not until(lambda: feed(0) and ahead_s() < 5 * PERIOD_S, 90):
        return False, f"with every clock right, the open cycle is {ahead_s() / 3600:.1f} hours off"
    last = play(0)
    span = calls.ReadStatementRequest(since=iso(first[0]), until=iso(first[0] + 3 * 86_400))
    lines = c.ask("ReadStatement", span).lines
    passed = {(unix(it.start), it.cycle) for it in lines if it.course == records.COURSE_PASSED}
    periods = (last[0] - first[0]) / PERIOD_S + 1
    is_whole = {first, last} <= passed and len(lines) == periods * len(c.areas)
    return is_whole, f"the statement has {[(it.start, it.cycle, it.course) for it in lines]}"


main(check)
