"""Queued forecasts are taken in order, and a restated column keeps its megawatts.

A sender delivers, 2 ms apart: a routine forecast, `devices.csv` with the load in another unit, and a forecast in that unit that
starts with the next period. No megawatt changes. With `--control` the first comes 2 s earlier.
"""

import time

from harness import CONTROL, iso, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 4, 3)], {0: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    time.sleep(2)

    def forecast(first, unit):
        lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0) / unit},0,0.5\n" for n in range(first, 131))
        return "profiles.csv", "time,factory,sun,half\n" + "".join(lines)

    devices = "devices.csv", x.plant.devices_text().replace("load,1,", "load,0.8,")
    queue = [forecast(0, 1), devices, forecast(1, 0.8)]
    for n, (name, text) in enumerate(queue):
        x.deliver("area", name, text)
        time.sleep(2 if CONTROL and not n else 0.002)
    time.sleep(6)
    status = x.status("area")
    return x.loading() < 1.001, (
        f"it tells {x.table('now.csv')}, the line is at {x.loading():.0%}; alarm {status['alarm']}"
        f"; refused {status['refused']}; warnings {list(status['warnings'])}"
    )


main(check)
