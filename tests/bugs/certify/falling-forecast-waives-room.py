"""A pass has room for the stated errors, less what a later period's forecast has used of them.

A load of 3 MW in period 1 may be 10% off, behind a line of 2 MVA. While the schedule is on its way, the battery beside it
is read nearly empty, a lamp elsewhere doubles, and that forecast FALLS to 2.73 MW, which uses none of the room above it.
The load then takes 3 MW after all, which is within the error of both forecasts. With `--control` the forecast stays.
"""

from harness import CONTROL, main
from harness.one_area import SETTINGS, Site
from harness.plant import battery, flow
from harness.revised import heal_and_watch


def check():
    def lamp(x, mw):
        x.deliver("area", "devices.csv", x.plant.devices_text() + f"lamp,1,load,{mw},,,,,,,,\n")

    def prepare(x):
        x.deliver("area", "area.toml", SETTINGS.replace("load = 0\n", "load = 0.1\n"))
        lamp(x, 0.0003)

    stores = [battery("near", 2, 8, 6), battery("far", 4, 400, 200) | {"bus": 1}]
    x = Site(stores, {0: 1.75, 1: 3.0}, prepare=prepare)
    x.links.cut(["area"], x.members)
    cycle = x.gate(0)
    x.plant.energy["near"] = 0.2
    x.read_charge()
    lamp(x, 0.0006)
    if not CONTROL:
        x.load[1] = 2.73
        x.forecast()
    verdict, given = heal_and_watch(x, cycle)
    worst = flow(3.0 - given)[1]
    return verdict != "passed" or worst < 1.001, (
        f"the result is {verdict}; devices.csv has {given} MW for period 1, so 3 MW loads the line to {worst:.0%}"
    )


main(check)
