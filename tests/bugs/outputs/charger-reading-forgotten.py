"""A charger is read at the end of its leeway, and the next `charge.csv` has only the battery. No schedule may then put it further behind.

That file comes while the area is cut off with a clock 30 s fast, and the clock is set between two processes. With `--readd` the charger
is instead taken out of `devices.csv` and put back. `--control` has neither.
"""

import sys
import time

from harness import CONTROL, iso, main
from harness.formats import charge_text
from harness.one_area import Site
from harness.plant import battery
from harness.shims import shift_clock

READD = "--readd" in sys.argv
CARS = dict(id="cars", kind="charger", p_mw=1, e_mwh=0.25, soc=0, profile="half")


class Depot(Site):
    def read_charge(self, **more):
        self.deliver(
            "area", "charge.csv", charge_text(iso(round(self.now(), 3)), {"a": 0.5} | more)
        )
        time.sleep(1)


def check():
    x = Depot([CARS, battery("a", 0.01, 1, 0.5)], prepare=lambda x: shift_clock(x, "area", 0))
    x.read_charge(cars=-0.25)
    if READD:
        x.read_charge()
        lines = x.plant.devices_text().splitlines(True)
        x.deliver("area", "devices.csv", "".join(it for it in lines if CONTROL or "cars" not in it))
        time.sleep(1)
        x.deliver("area", "devices.csv", "".join(lines))
    else:
        x.stop("area")
        x.links.cut(["area"], [1, 2, 3])
        shift_clock(x, "area", 0 if CONTROL else 30)
        x.start("area")
        time.sleep(3)
        x.read_charge()
        x.stop("area")
        shift_clock(x, "area", 0)
        x.links.heal(reset=True)
        x.start("area")
        time.sleep(3)
    x.load[0] = 1.9  # The line carries 2 MW, so the vehicles would have to wait.
    x.forecast()
    time.sleep(2)
    verdict = x.verdict(x.gate(0))
    behind = 0.25 + (0.5 + x.orders(0).get("cars", -0.5).real) / 4
    return (
        behind < 0.251,
        f"{verdict}; the charger ends {behind:.3f} MWh behind, of 0.25; warnings {x.status('area')['warnings']}",
    )


main(check)
