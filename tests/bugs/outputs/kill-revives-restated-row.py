"""A load is restated, the forecast first. The area is killed just after it has accepted `devices.csv`, on a disk whose syncs take 30 ms.

The running period's outputs must be right after the restart, or go with an alarm. With `--control` the kill comes 3 s later.
"""

import time

from harness import CONTROL, Stuck, iso, main
from harness.one_area import Site
from harness.plant import battery
from harness.shims import slow_disk


def check():
    x = Site(
        [battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=lambda x: slow_disk(x, "area", 30, True)
    )
    x.pass_gate(0)
    x.go_to(0, 2)
    x.read()
    lines = (f"{iso(x.at(n))},2\n" for n in range(1, 130))
    x.deliver("area", "profiles.csv", "time,factory\n" + "".join(lines))
    time.sleep(3)
    if (
        x.put("area", "devices.csv", x.plant.devices_text().replace("load,1,", "load,0.5,"), 20)[0]
        != 200
    ):
        raise Stuck("devices.csv was refused")
    time.sleep(3 if CONTROL else 0)
    x.stop("area")
    x.start("area")
    time.sleep(8)
    loading, alarm = x.loading(), x.status("area")["alarm"]
    return loading < 1.001 or bool(
        alarm
    ), f"the line is at {loading:.0%}; now.csv {x.table('now.csv')}; alarm {alarm}"


main(check)
