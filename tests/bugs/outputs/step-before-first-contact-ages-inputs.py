"""The area's machine boots an hour slow, with its link down, and gets new readings. The link comes up, and the clock is set right.

The files came seconds ago, and setting the clock while the area runs must not age them. With `--control` the clock is right throughout.
"""

import time

from harness import CONTROL, main, until
from harness.one_area import Site
from harness.plant import battery
from harness.shims import shift_clock

SLOW = 0 if CONTROL else 3600


def check():
    x = Site([battery("a", 2, 2, 1.5)], prepare=lambda x: shift_clock(x, "area", -SLOW))
    x.stop("area")
    x.links.cut(["area"], [1, 2, 3])
    x.start("area")
    time.sleep(4)
    x.read()
    time.sleep(3)
    shift_clock(x, "area", 0)
    time.sleep(1)
    x.links.heal(reset=True)
    time.sleep(8)
    has_summary = until(lambda: x.has_summary("t"), 10)
    return bool(
        has_summary
    ), f"uncertified: {x.status('area')['uncertified']}; warnings {x.status('area')['warnings']}"


main(check)
