"""Promise 1: an acknowledged version is never lost.

Every replica's clock is half an hour fast for one cycle, which is scheduled on an area's summary. The clocks are put
right, an administrator confirms the leap, and the scheduler goes back to that period. The area, played through the API,
has the same set for the same periods, so it sends the same bytes as its next version. It has new input while they are on
their way, and its withdrawal overtakes them. Two gates later the first version, which the first schedule names, is gone.

With --control the second summary has other bytes.
"""

import time

from harness import CONTROL, PERIOD_S, Failed, Stuck, calls, iso, main, say, until
from harness.api import Caller
from harness.encoding import idle_schedule
from harness.hand import Hand, enrol
from harness.registry import PlainRegistry
from harness.shims import shift_clock

BOX = (-1, 1, -1, 1)


def check():
    start = (int(time.time()) // PERIOD_S + 3) * PERIOD_S
    set_clocks = lambda c, ahead: [shift_clock(c, n, ahead) for n in c.ports]
    c = PlainRegistry(
        ["--start", iso(start), "--periods", 4], prepare=lambda c: set_clocks(c, 2 * PERIOD_S)
    )
    c.issue("scheduler", "scheduler:scheduler-1")
    enrol(c, "a001", 0, 0, most=None)
    scheduler, area = Caller(c, "scheduler"), Hand(c, "a001").start()

    def gate():
        frozen = scheduler.call("Close", calls.CloseRequest(cycle=c.cycle().number))
        scheduler.call(
            "Publish",
            calls.PublishRequest(refreezes=frozen.refreezes, payload=idle_schedule(frozen)),
        )

    def fetched():
        try:
            return (
                c.admin.call("Fetch", calls.FetchRequest(digests=[named.digest])).payloads[0]
                == first.submission.payload
            )
        except Failed as failed:
            return str(failed)

    first = area.submission(box=BOX)
    area.client.call("Submit", first)
    gate()
    named = c.admin.call(
        "ReadSetpoints", calls.ReadSetpointsRequest(area="a001", cycle=1)
    ).basis.summary
    if named.version != 1 or fetched() is not True:
        raise Stuck("cycle 1 was not scheduled on the summary")

    set_clocks(c, 0)
    c.expect(
        "the leap to be confirmed",
        lambda: (
            not c.flexgate(
                "admin", "confirm-leap", 2, "--note", "a bad time server", check=False
            ).returncode
        ),
    )
    scheduler.call(
        "Redate", calls.RedateRequest(cycle=2, start=iso(start), cause="the clocks were ahead")
    )

    again = area.submission(box=BOX)
    if not CONTROL:
        again.submission.payload = first.submission.payload
    area.client.call(
        "Withdraw", calls.WithdrawRequest(stamp=area.stamp(), cause="its input changed")
    )
    try:
        area.client.call("Submit", again)
        raise Stuck("the overtaken summary was accepted")
    except Failed as failed:
        say("version 2:", failed)
    for _ in range(3):
        area.client.call("Submit", area.submission(box=BOX))
        gate()
    if not (loss := until(lambda: (it := fetched()) is not True and it, 8, 0.5)):
        return True, "version 1, which the schedule of cycle 1 names, can still be fetched"
    return False, (
        f"version 1 was acknowledged and the schedule of cycle 1 names it, but Fetch says '{loss}'."
        f" The replicas count {[c.ping(n).payloads_lost for n in c.members]} as lost,"
        f" and /health gives {[c.health(n)[0] for n in c.members]}"
    )


main(check)
