"""An area has `trial = true`, and is read at its cycle's start. `explain` leaves out its battery.

With `--control` the reading is dated by the clock.
"""

import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.0)], area_config="trial = true")
    dated = x.now() if CONTROL else x.at(0)
    x.deliver("area", "charge.csv", f"time,id,mwh\n{iso(dated)},a,1\n")
    time.sleep(1)
    x.wait_for_summary()
    said = x.flexgate("explain", "t", "--config", "area/config.toml").stdout
    limits = " ".join(said.split("What limits")[1].split())
    return "battery a" in limits and "branch 1" in limits, limits[:200]


main(check)
