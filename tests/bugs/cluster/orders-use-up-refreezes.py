"""G9: a withdrawal between the gate and publication puts its area on fallback, twice at most. Orders always count.

Two holds come after the gate, each during a solve. Then comes the cycle's first withdrawal.
`--control` gives one hold.
"""

from harness import CONTROL, Failed, calls, main
from harness.encoding import idle_schedule
from harness.study import Study


def check():
    c = Study(3)
    c.submit_all(1)
    cycle, last = c.close(), c.hands[-1]

    def solve_during(change):
        frozen = c.scheduler.call("ReadFrozen", calls.ReadFrozenRequest(cycle=cycle))
        change()
        request = calls.PublishRequest(refreezes=frozen.refreezes, payload=idle_schedule(frozen))
        try:
            c.scheduler.call("Publish", request)
        except Failed as failed:
            if "frozen again" not in str(failed):
                raise

    for hand in c.hands[: 1 if CONTROL else 2]:
        solve_during(lambda: c.flexgate("admin", "hold", hand.area, "--note", "works"))
    solve_during(lambda: last.client.call("Withdraw", calls.WithdrawRequest(stamp=last.stamp())))
    if not c.ended(cycle):
        return True, "the withdrawal had the schedule refused"
    version = c.ask(
        "ReadSetpoints", calls.ReadSetpointsRequest(area=last.area, cycle=cycle)
    ).basis.summary.version
    return (
        False,
        f"the cycle's first withdrawal was ignored: its schedule names the withdrawn version {version} of {last.area}",
    )


main(check)
