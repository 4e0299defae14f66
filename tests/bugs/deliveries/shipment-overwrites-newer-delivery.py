"""Two copies are as safe as one.

The standby's syncs take 1.5 s. A list reaches the active copy, which ships it, and whose machine then fails. While the standby syncs
that list, the next is renamed into its folder, with battery y out. With `--control` that comes 5 s later.
"""

import time

from harness import CONTROL, main, shims
from harness.cut_lists import Y_OUT, Z_OUT, move_in, next_period, running_pair
from harness.pair import Pair


class Slow(Pair):
    def enrolled(self):
        shims.slow_disk(self, "b", 0)


def check():
    x = running_pair(Slow)
    time.sleep(3)
    shims.slow_disk(x, "b", 1500, is_exact=True)
    move_in(x, "a", Z_OUT)
    time.sleep(0.5)
    x.fail("a")
    time.sleep(5 if CONTROL else 0.2)
    x.plant.out = {"y", "z"}
    move_in(x, "b", Y_OUT)
    time.sleep(2)
    shims.slow_disk(x, "b", 0)
    x.wait_followed("b")
    return next_period(x)


main(check)
