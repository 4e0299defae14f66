"""In an area that states no error, a reading must be off by twice all of its loads and plants to count (docs/area.md).

A works of 1 MW and fixed roofs of 1 MW share a bus. The works draws 5% more than forecast.
In the control the roofs stand on a bus of their own.
"""

import time

from harness import yard
from harness.plant import battery
from harness.script import CONTROL, main


def check():
    x = yard.site(
        [battery("store", 1, 4, 2)],
        toml=yard.settings(load=0, solar=0),
        lines=[(1, 2, 0.001, 0.002, 3), (2, 3, 0.001, 0.002, 3)],
        fixed=[dict(id="roofs", kind="load", p_mw=-1, bus=3 if CONTROL else 2)],
    )
    x.pass_gate(0)
    x.go_to(0, 3)
    x.read()
    time.sleep(3)
    x.go_to(0, 5)
    x.plant.load = {0: 1.05}
    x.read()
    time.sleep(2)
    x.wait_for_summary()
    cycle = x.gate(1)
    verdict = x.verdict(cycle)
    return verdict == "passed", f"{verdict}: {x.results('t')[cycle].detail}"


main(check)
