"""Promise 9: a successor uses no list older than one that its predecessor told the registry of.

A sender numbers and dates each list as it sends it to both copies. The first list's transfer to the standby is held up.
The second, with battery y out, reaches both. Then the first reaches the standby, with its true date, and the active machine fails.
With `--control` the first is not held up.
"""

import time

from harness import CONTROL, main
from harness.cut_lists import Y_OUT, Z_OUT, move_in, next_period, running_pair


def check():
    x = running_pair()
    first = time.time()
    held_up = move_in(x, "a", Z_OUT, first)
    if CONTROL:
        move_in(x, "b", Z_OUT, first, held_up)
    time.sleep(7)
    x.plant.out, second = {"y", "z"}, time.time()
    move_in(x, "b", Y_OUT, second, move_in(x, "a", Y_OUT, second))
    x.expect("a to obey it", lambda: set(x.plant.told(0)) == {"x"})
    time.sleep(3)
    if not CONTROL:
        move_in(x, "b", Z_OUT, first, held_up)
    time.sleep(5)
    x.show("with y out")
    x.fail("a")
    x.wait_followed("b")
    return next_period(x)


main(check)
