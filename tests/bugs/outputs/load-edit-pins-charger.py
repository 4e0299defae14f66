"""A load's `p_mw` is raised by 1%, under a forecast that starts at the open cycle. An unread charger's `limit_profile` is 1 throughout.

An hour later the charger must still be able to wait by 0.05 MWh, of its 0.15. `--control` has no edit.
"""

import time

from harness import CONTROL, iso, main
from harness.one_area import Site

CARS = dict(
    id="cars", kind="charger", p_mw=1, e_mwh=0.15, soc=0, profile="half", limit_profile="plugged"
)


class Rolling(Site):
    def forecast(self, first=0):
        lines = (
            f"{iso(self.at(n))},{self.load.get(n, 1.0)},0.5,1\n" for n in range(first, first + 110)
        )
        self.deliver("area", "profiles.csv", "time,factory,half,plugged\n" + "".join(lines))

    def read_charge(self):
        pass


def check():
    x = Rolling([CARS])
    x.pass_gate(0)
    x.go_to(0, 1)
    x.forecast(1)
    x.read()
    if not CONTROL:
        x.deliver("area", "devices.csv", x.plant.devices_text().replace("load,1,", "load,1.01,"))
    for period in (1, 2, 3):
        time.sleep(1)
        x.read()
        x.pass_gate(period)
    x.load[4] = 1.7  # The line carries 2 MW.
    x.forecast(4)
    x.read()
    time.sleep(3)
    status = x.status("area")
    return x.has_summary(
        "t"
    ), f"uncertified: {status['uncertified']}; warnings {status['warnings']}"


main(check)
