"""Replica 1 of three restarts with its clock an hour slow, while its link to 3 is congested (0.3 s each way). All three run and serve.

docs/scheduler.md: no single clock can close a gate early or skip a cycle. docs/internals/registry.md: "one wrong clock moves no stamp".
--fast sets the clock ahead. --cut has no slow link: 3 is cut off from 1 and 2, which restart and go on by `force-join`.
--real has one gate by the time of day, with the default 120 s to publish, in place of one every 2 s.
--control leaves the clock right.
"""

import sys
import time

from harness import CONTROL, calls, main, unix, until
from harness.fleet import after_next
from harness.hand import Hand
from harness.linked import Linked
from harness.shims import shift_clock


def check():
    clock = "cycle_s = 2\npublish_within_s = 5"
    if "--real" in sys.argv:
        clock = f"lead_s = {after_next() - int(time.time()) - 22}"
    c = Linked(replicas=3, hands=1, clock=f"[clock]\n{clock}\n")
    Hand(c, "h00").start()
    c.stop(1)
    shift_clock(c, 1, 0 if CONTROL else 3600 if "--fast" in sys.argv else -3600)
    if "--cut" in sys.argv:
        c.stop(2)
        c.links.cut([3], [1, 2])
        c.start(1, 2)
        until(lambda: c.ping(1).id and c.ping(2).id, 10)
        c.flexgate("admin", "force-join", c.address(1), "--note", "site C is out of reach")
    else:
        c.links.set([(1, 3)], delay=0.3)
        c.start(1)
    c.wait_healthy([1, 2])

    # So that the scheduler makes its calls at replica 1. After that it reaches all three.
    c.links.cut(["scheduler-1"], [2, 3])
    c.start("scheduler-1")
    time.sleep(2)
    c.links.set([("scheduler-1", n) for n in (2, 3)], out=True, back=True)
    time.sleep(3)
    ask = lambda method, request: c.admin.at(2, method, request)
    first = ask("WatchFleet", calls.WatchFleetRequest()).cycle.number
    first += "--real" not in sys.argv
    time.sleep(20)
    span = calls.Span(first_cycle=first, limit=10000)
    ended = ask("ListCycles", calls.ListCyclesRequest(span=span)).items
    skipped = sum(not it.HasField("schedule") for it in ended)
    off = unix(ended[-1].at) - time.time() if ended else 0
    return (
        # Two replicas alone can't tell whose clock is right.
        bool(ended) and not skipped and (abs(off) < 60 or "--cut" in sys.argv),
        f"in 20 s {len(ended)} cycles ended and {skipped} of them were skipped; the last is dated {off:+.0f} s from now",
    )


main(check)
