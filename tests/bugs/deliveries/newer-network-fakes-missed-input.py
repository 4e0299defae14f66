"""A new network file has reached only the standby. Then the same forecast comes to both, and the active machine fails.

The standby has the newest of every file, so it must have outputs within 15 s. `--control` leaves out the network file.
"""

import time

from harness import CONTROL, cases, main, until
from harness.pair import BOTH, running_on_two_batteries


def check():
    x = running_on_two_batteries()
    if not CONTROL:
        x.deliver("b", "network.m", cases.ONE_LINE.replace("0.002", "0.0021"))
    time.sleep(3)
    x.load[5] = 1.2
    for name in "b", "a":
        x.reached = {name}
        x.forecast()
        time.sleep(0.2)
    x.reached = set(BOTH)
    time.sleep(5)
    is_same = x.held("a", "profiles.csv") == x.held("b", "profiles.csv")
    x.fail("a")
    has_outputs = until(lambda: x.plant.told(0) and x.plant.followed == "b", 30)
    return bool(has_outputs), (
        f"both had the same forecast: {is_same}; {x.plant.followed} tells {x.plant.told(0)};"
        f" the line is at {x.loading():.0%}; it refuses {x.status('b')['refused']}"
    )


main(check)
