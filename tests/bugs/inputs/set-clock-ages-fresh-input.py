"""Readings come while the machine's clock is an hour fast. The clock is set, and the area restarted.

They are seconds old, so it must have a summary. With `--control` the clock is right throughout.
With `--stopped` the clock is an hour slow, and they come while the area is stopped.
"""

import os
import sys
import time

from harness import CONTROL, main, until
from harness.one_area import Site
from harness.plant import battery
from harness.shims import shift_clock


def while_stopped():
    x = Site([battery("a", 2, 2, 1.5)])
    x.stop("area")
    x.go_to(2)
    x.read()
    stamp = time.time() - (0 if CONTROL else 3600)
    for file in (x.folder("area") / "input").glob("*@*"):
        os.utime(file, (stamp, stamp))
    return after_start(x)


def check():
    x = Site([battery("a", 2, 2, 1.5)], prepare=lambda x: shift_clock(x, "area", 0))
    shift_clock(x, "area", 0 if CONTROL else 3600)
    time.sleep(6)
    x.read()
    time.sleep(2)
    x.wait_for_summary()
    x.stop("area")
    shift_clock(x, "area", 0)
    return after_start(x)


def after_start(x):
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > 1)
    time.sleep(3)
    has_summary = until(lambda: x.has_summary("t"), 15)
    return bool(has_summary), f"uncertified: {x.status('area')['uncertified']}"


main(while_stopped if "--stopped" in sys.argv else check)
