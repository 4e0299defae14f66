"""Promise 9: a successor uses no list older than one that its predecessor told the registry of.

The replicas' clocks are 30 s fast. The standby is cut off, and both copies get an empty outage list.
The standby goes down, and the clocks are set right. The active copy restarts, and gets the outage
of battery x. Later it fails, and the standby takes over. With --control no clock is wrong.
With --restamped the standby's list bears a late stamp too, as if its own clock had been fast.
"""

import sys
import time

from harness import CONTROL, main
from harness.pair import running_on_two_batteries
from harness.shims import shift_clock


def check():
    x = running_on_two_batteries()
    set_clocks = lambda seconds: [shift_clock(x, n, seconds) for n in x.members]
    x.fail("b")
    x.stop(*x.members)
    set_clocks(0 if CONTROL else 30)
    x.start(*x.members)
    x.leader()
    x.boot("b")
    x.wait_in_step("b")
    x.links.cut(["a"], ["b"])
    x.deliver("a", "outages.csv", "id\n")
    time.sleep(0.3)
    x.deliver("b", "outages.csv", "id\n")
    time.sleep(2)
    x.fail("b")
    set_clocks(0)
    x.stop("a")
    x.boot("a")
    time.sleep(6)
    x.plant.out.add("x")
    x.deliver("area", "outages.csv", "id\nx\n")
    time.sleep(25)
    x.show("with the outage")
    if "--restamped" in sys.argv:
        next(x.folder("b").glob("input/kept/*_outages.csv")).chmod(0o644)
    x.fail("a")
    x.boot("b")
    x.read()
    x.wait_followed("b")
    holds, line = x.judge("b", 0)
    return holds and x.lacks("b", "outages.csv"), line


main(check)
