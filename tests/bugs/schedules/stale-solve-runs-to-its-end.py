"""A scheduler learns at once that a frozen summary was withdrawn, and doesn't finish a solve that can only be refused.

No fault. The grid has 3,000 buses, and one area withdraws just after the gate. With --control none does.
"""

from harness import CONTROL, calls, main, records, unix
from harness.grids import tree
from harness.hand import Hand
from harness.linked import Linked


def check():
    x = Linked(hands=8, periods=96, clock="")
    x.STEP_S = 400
    x.deliver("scheduler-1", "transmission.m", tree(3000))
    x.start("scheduler-1")
    # The silent one keeps the solve from beginning before the gate.
    late, *others, _silent = (Hand(x, it).start() for it in x.hands)
    for it in late, *others:
        it.client.call("Submit", it.submission())
    x.expect("the inputs", lambda: x.ask("ReadInputs", calls.ReadInputsRequest()).version)
    cycle = x.close()
    if not CONTROL:
        late.client.call("Withdraw", calls.WithdrawRequest(stamp=late.stamp(), cause="a forecast"))
    ended = x.expect("the schedule", lambda: x.ended(cycle))
    span = calls.Span(first_cycle=cycle, last_cycle=cycle, limit=10000)
    events = x.ask("ListEvents", calls.ListEventsRequest(span=span)).items
    closed = unix(ended.cycle.closed_at)
    again = [unix(it.at) for it in events if it.kind == records.EVENT_KIND_REFROZEN] or [closed]
    lost, solve = again[-1] - closed, unix(ended.at) - again[-1]
    return ended.schedule.on_fallback == 2 - CONTROL and lost < solve / 2, (
        f"{lost:.1f} s went on the stale solve, and {solve:.1f} s on the one that was published,"
        f" with {ended.schedule.on_fallback} areas on fallback"
    )


main(check)
