"""One machine holds replica 1 and a scheduler. After a power cut its clock is a day fast, and it boots 7 s before replica 2.

Replica 3 is dead, so 1 and 2 go on by `force-join`. The `[clock]` table has its defaults, and the gate is at least 10 minutes away.
docs/scheduler.md: no single machine's clock can close a gate early or skip a cycle.
--cut has no power cut or override: all three run, and the scheduler restarts while it reaches only its own machine's replica.
--control lets the scheduler hear the others from its start.
"""

import sys
import time

from harness import CONTROL, calls, main, unix, until
from harness.hand import Hand
from harness.linked import Linked
from harness.shims import shift_clock


def check():
    c = Linked(replicas=3, hands=1, clock="[clock]\n")
    Hand(c, "h00").start()
    before = c.cycle()
    c.stop(*([1] if "--cut" in sys.argv else c.members))
    for who in (1, "scheduler-1"):
        shift_clock(c, who, 86400)
    if "--cut" in sys.argv:
        c.start(1)
        c.wait_healthy()
        c.links.cut(["scheduler-1"], [] if CONTROL else [2, 3])
        c.start("scheduler-1")
    else:
        c.start(1, "scheduler-1")
        time.sleep(0 if CONTROL else 7)
        c.start(2)
        until(lambda: c.ping(1).id and c.ping(2).id, 10)
        c.flexgate("admin", "force-join", c.address(2), "--note", "site C is flooded")
    time.sleep(12)
    after = c.admin.at(2, "WatchFleet", calls.WatchFleetRequest()).cycle
    hours = (unix(after.start) - unix(before.start)) / 3600
    return (
        after.number == 1 and not after.closed_at,
        f"cycle 1's gate was not due; the exchange is now at cycle {after.number}, which starts {hours:.2f} h later",
    )


main(check)
