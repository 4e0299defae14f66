"""Promise 9: a successor uses no list older than one that its predecessor told the registry of.

A list reaches the active copy, and the standby 3 s later. Between the two, the next list is written, with battery y out.
That is later moved in at the active copy, with its date, and is obeyed. Then the active machine fails.
`--control` dates it at its delivery.
"""

import time

from harness import CONTROL, main
from harness.cut_lists import Y_OUT, Z_OUT, move_in, next_period, running_pair


def check():
    x = running_pair()
    first = move_in(x, "a", Z_OUT)
    time.sleep(1.5)
    prepared = time.time()
    time.sleep(1.5)
    move_in(x, "b", Z_OUT, revision=first)
    time.sleep(3)
    x.plant.out = {"y", "z"}
    move_in(x, "a", Y_OUT, None if CONTROL else prepared)
    x.expect("a to obey it", lambda: set(x.plant.told(0)) == {"x"})
    time.sleep(6)
    x.show("with y out")
    x.fail("a")
    x.wait_followed("b")
    return next_period(x)


main(check)
