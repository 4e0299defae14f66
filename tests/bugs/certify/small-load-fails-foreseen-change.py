"""A later period needs room for the stated errors, less what its forecast has used of them since the summary.

A load of 6 MW may be 20% off. While the schedule is on its way, its forecast for period 40 rises by 19%.
That of a lamp of 1 kW, at the busbar, falls to 0.7 kW. With `--control` the lamp's stays.
"""

import time

from harness import CONTROL, main, say
from harness.formats import iso
from harness.one_area import SETTINGS, Site
from harness.plant import battery

PERIOD = 40


def prepare(x):
    x.deliver("area", "area.toml", SETTINGS.replace("load = 0\n", "load = 0.2\n"))
    x.deliver("area", "devices.csv", x.plant.devices_text() + "lamp,1,load,0.002,,,,,,half,,\n")


def check():
    x = Site([battery("x", 9, 40, 30)], {PERIOD: 6.0}, prepare=prepare)
    x.links.cut(["area"], x.members)
    cycle = x.gate(0)
    say(f"period {PERIOD} is at {x.admin.setpoints('t', cycle).periods[PERIOD].p_mw:.3f} MW")
    new = f"7.14,0,{0.5 if CONTROL else 0.35}"
    rows = (f"{iso(x.at(n))},{new if n == PERIOD else '1,0,0.5'}\n" for n in range(-2, 130))
    x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(rows))
    time.sleep(1)
    x.links.heal()
    verdict = x.verdict(cycle)
    time.sleep(2)
    return verdict == "passed", (
        f"the result is {verdict} {x.results('t')[cycle].detail}; now.csv has {x.table('now.csv')}"
    )


main(check)
