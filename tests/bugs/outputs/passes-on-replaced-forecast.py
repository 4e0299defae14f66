"""The area is cut off while a schedule is published. Its feed then delivers the forecast for the cycle that has opened.

By that forecast, period 1 can't be carried, so the result must not be `passed`.
With `--control` the same forecast also has the row of period 0.
"""

import time

from harness import CONTROL, Stuck, main, yard
from harness.formats import unix
from harness.plant import battery


def check():
    x = yard.site([battery("a", 1, 4, 3)])
    x.links.cut(["area"], x.members)
    cycle = x.gate(0)
    if not x.on_summary(cycle) or unix(x.cycle().start) != x.at(1):
        raise Stuck("the area is on fallback, or another cycle is open")
    x.load[1] = 4.0
    x.deliver("area", "profiles.csv", yard.forecast_text(x, 0 if CONTROL else 1))
    time.sleep(5)
    refused = x.status("area")["refused"]
    x.links.heal(reset=True)
    verdict = x.verdict(cycle)
    time.sleep(4)
    least = yard.solve(x.plant.lines, lambda bus, _: (bus == 2) * (1 - x.load[1]), 1.0)[1]
    status = x.status("area")
    return verdict != "passed", (
        f"{verdict}, 5 s after a forecast by which the line is at {least:.0%} or more in period 1; "
        f"refused before the result {refused}, and after it {status['refused']}; warnings {status['warnings']}"
    )


main(check)
