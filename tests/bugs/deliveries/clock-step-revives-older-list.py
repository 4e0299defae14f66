"""Promise 8: an acknowledged delivery is never lost, and no promise depends on clocks.

Scheduler 1 starts out of touch, on a clock that is 40 s fast. It is sent an empty outage list (202).
Later scheduler 2 is sent an outage (200). The clock is then set right, and the link returns.
With --replicas, the replicas' clocks are fast instead, until just before the outage is sent, and
nothing restarts, but for scheduler 1 with --restart. With --control no clock is wrong.
With --twice, scheduler 1 is sent its list twice, so that it has given a higher number than scheduler 2.
"""

import sys
import time

from harness import CONTROL, Stuck, main
from harness.shims import shift_clock
from harness.two_lines import NO_OUTAGES, TwoLines

REPLICAS = "--replicas" in sys.argv


def check():
    c = TwoLines()
    one, two = c.schedulers
    fast = c.members if REPLICAS else [one]
    set_clocks = lambda seconds: [shift_clock(c, who, seconds) for who in fast]
    c.stop(*fast)
    set_clocks(0 if CONTROL else 40)
    if not REPLICAS:
        c.links.cut([one], c.members)
    c.start(*fast)
    c.expect("its port", lambda: c.health(one)[0])
    time.sleep(7)
    c.links.cut([one], c.members)
    if "--twice" in sys.argv:
        c.put(one, "outages.csv", NO_OUTAGES, 30)
    answers = [c.put(one, "outages.csv", NO_OUTAGES, 30)]
    if REPLICAS:
        set_clocks(0)
    time.sleep(5)
    answers += [c.put(two, "outages.csv", NO_OUTAGES + "branch,2,,\n", 30)]
    if [it[0] for it in answers] != [202, 200]:
        raise Stuck(f"the PUTs got {answers}")
    time.sleep(2)
    set_clocks(0)
    time.sleep(2)
    if "--restart" in sys.argv:
        c.stop(one)
        c.start(one)
    c.links.heal(reset=True)
    time.sleep(8)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), (
        f"line 2's outage was delivered last, and got 200. The schedule's flows are {flows} MW;"
        f" /health: {[c.health(it) for it in c.schedulers]}"
    )


main(check)
