"""Input that changes after the gate only puts its own area on fallback, and costs no cycle.

No fault. A solve takes about 0.45 of the time to the deadline: the script measures one, and sets the deadline by it.
During the first, one area withdraws and the scheduler gets one new file. With --control it gets no file.
"""

import math
import time

from harness import CONTROL, Stuck, calls, main, say, unix
from harness.grids import tree
from harness.hand import Hand
from harness.linked import Linked

NAME = "scheduler-1"


def check():
    x = Linked(hands=2, periods=96, clock="[clock]\ncycle_s = 600\npublish_within_s = 100")
    x.STEP_S = 120
    x.deliver(NAME, "transmission.m", tree(6000))
    x.start(NAME)
    hands = [Hand(x, it).start() for it in x.hands]
    x.expect("the inputs", lambda: x.ask("ReadInputs", calls.ReadInputsRequest()).version)

    def gate(meanwhile):
        for it in hands:
            it.client.call("Submit", it.submission())
        cycle = x.close()
        meanwhile()
        ended = x.expect("the cycle to end", lambda: x.ended(cycle))
        return ended, unix(ended.at) - unix(ended.cycle.closed_at)

    def changes():
        time.sleep(solve_s / 5)
        if not CONTROL:
            x.deliver(NAME, "outages.csv", "element,row,from,until\nbranch,5000,,\n")
        hands[0].client.call("Withdraw", calls.WithdrawRequest(stamp=hands[0].stamp(), cause="new"))

    solve_s = gate(lambda: None)[1]
    deadline_s, config = math.ceil(2.2 * solve_s), x.folder(NAME) / "config.toml"
    x.stop(NAME)
    config.write_text(config.read_text().replace("within_s = 100", f"within_s = {deadline_s}"))
    x.start(NAME)
    time.sleep(8)
    ended, took = gate(changes)
    span = calls.Span(first_cycle=2, last_cycle=2, limit=100)
    events = x.ask("ListEvents", calls.ListEventsRequest(span=span)).items
    for it in events:
        if (after := unix(it.at) - unix(ended.cycle.closed_at)) > 0:
            say(f"{after:.1f} s: {it.detail[:100]}")
    has_schedule = ended.HasField("schedule")
    if not has_schedule and not any("made again" in it.detail for it in events):
        raise Stuck("the solves were slower than measured")
    if not CONTROL and took < deadline_s * 2 / 3:
        raise Stuck("the solves were faster than measured")
    return has_schedule, (
        f"a solve takes {solve_s:.1f} s of {deadline_s}, and {took:.1f} s after its gate"
        f" the cycle was {'published' if has_schedule else 'skipped for every area'}"
    )


main(check)
