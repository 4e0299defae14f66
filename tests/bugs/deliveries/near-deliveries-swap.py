"""Promise 9, and "no promise depends on clocks".

The standby's clock is 4 s fast, which nothing corrects or reports. A list reaches both copies. 2 s later their link fails, and the next list,
with battery y out, reaches only the active copy, which obeys it and tells the registry. Its machine then fails. With `--control` the clock is right.
"""

import time

from harness import CONTROL, main
from harness.cut_lists import Y_OUT, Z_OUT, Skewed, move_in, next_period, running_pair


def check():
    Skewed.ahead = 0 if CONTROL else 4
    x = running_pair(Skewed)
    x.deliver("area", "outages.csv", Z_OUT)
    time.sleep(2)
    x.plant.out = {"y", "z"}
    x.links.cut(["a"], ["b"])
    move_in(x, "a", Y_OUT)
    x.expect("a to obey it", lambda: set(x.plant.told(0)) == {"x"})
    time.sleep(5)
    x.show("with y out")
    x.fail("a")
    x.wait_followed("b")
    holds, line = next_period(x, may_hold=True)
    return holds and x.lacks("b", "outages.csv"), line


main(check)
