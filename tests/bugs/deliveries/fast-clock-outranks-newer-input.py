"""Promise 9, and "no promise depends on clocks".

The standby starts with its clock 3 minutes fast, while it reaches only one replica. A list comes to both, and the standby stops.
A minute later battery y goes out. 5 minutes on, the standby is back with a right clock, and the active machine fails.
With `--control` its clock is always right.
"""

import time

from harness import CONTROL, main, say
from harness.cut_lists import Y_OUT, Z_OUT, Skewed, next_period, running_pair


def check():
    x = running_pair(Skewed)
    x.fail("b")
    x.ahead = 0 if CONTROL else 180
    x._set_offset(x.offset)
    x.links.cut(["b"], [2, 3])
    x.boot("b")
    time.sleep(12)
    x.deliver("area", "outages.csv", Z_OUT)
    time.sleep(4)
    say("b's warnings:", x.status("b")["warnings"].keys())
    x.fail("b")
    x.ahead = 0
    x.links.heal(reset=True)
    x.go_to(0, 2.5)
    x.plant.out = {"y", "z"}
    time.sleep(2)
    x.deliver("area", "outages.csv", Y_OUT)
    x.expect("a to obey it", lambda: set(x.plant.told(0)) == {"x"})
    x.go_to(0, 7)
    x.boot("b")
    x.wait_in_step("b")
    x.show("with y out")
    x.fail("a")
    x.wait_followed("b")
    return next_period(x)


main(check)
