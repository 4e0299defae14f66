"""A pass has room for the stated errors, less what a later period's forecast has used of them.

A load of 3 MW in period 1 may be 10% off, behind a line of 2 MVA. While the schedule is on its way, the battery beside it
is read nearly empty, and that forecast falls by 1 kW. Another battery, at the busbar, can make up the exchange.
With `--control` the forecast stays.
"""

from harness import CONTROL, main, say
from harness.one_area import SETTINGS, Site
from harness.plant import battery, flow
from harness.revised import heal_and_watch


def check():
    settings = SETTINGS.replace("load = 0\n", "load = 0.1\n")
    x = Site(
        [battery("near", 2, 8, 6), battery("far", 4, 400, 200) | {"bus": 1}],
        {0: 1.75, 1: 3.0},
        prepare=lambda x: x.deliver("area", "area.toml", settings),
    )
    x.links.cut(["area"], x.members)
    cycle = x.gate(0)
    say("setpoints", [round(it.p_mw, 3) for it in x.admin.setpoints("t", cycle).periods[:3]])
    x.plant.energy["near"] = 0.28
    x.read_charge()
    if not CONTROL:
        x.load[1] = 2.999
        x.forecast()
    verdict, given = heal_and_watch(x, cycle)
    worst = flow(x.load[1] * 1.1 - given)[1]
    return verdict != "passed" or worst < 1.001, (
        f"the result is {verdict}; devices.csv has {given} MW for period 1, which within the"
        f" stated error loads the line to {worst:.0%}"
    )


main(check)
