"""The area's machine has its clock stepped an hour ahead, in a period. The replicas are right and answer at once.

It says that it goes by their time, so files that came seconds ago must not be too old. `--set-right` has a clock that was
an hour slow from the start, and is corrected. `--control` has no step.
"""

import sys
import time

from harness import CONTROL, main
from harness.one_area import Site
from harness.plant import battery
from harness.shims import shift_clock

BEFORE = -3600 if "--set-right" in sys.argv else 0


def check():
    x = Site(
        [battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=lambda x: shift_clock(x, "area", BEFORE)
    )
    x.read()
    x.pass_gate(0)
    x.go_to(0, 8)
    x.read()
    x.wait_for_summary()
    time.sleep(2)
    shift_clock(x, "area", BEFORE + (0 if CONTROL else 3600))
    time.sleep(10)
    loading, status = x.loading(), x.status("area")
    return loading < 1.001 and x.has_summary("t"), (
        f"the line is at {loading:.0%}; uncertified: {status['uncertified']}; alarm {status['alarm']}; warnings {status['warnings']}"
    )


main(check)
