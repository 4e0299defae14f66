"""A charger that nobody reads must not lose its leeway for good. Each of two batteries has its own charge.csv.

One routine file comes during a restart (after it, with --control), and none is lost. Both batteries are then read again, many times and in
whole files too, and the area is restarted once more. The next period needs the vehicles to wait.
"""

import signal
import time

from harness import CONTROL, iso, main
from harness.formats import charge_text
from harness.one_area import Site
from harness.plant import battery

CARS = dict(id="cars", kind="charger", p_mw=1, e_mwh=0.25, soc=0, profile="half")


class Depot(Site):
    def read_charge(self, names="ab"):
        self.deliver(
            "area", "charge.csv", charge_text(iso(round(self.now(), 3)), dict.fromkeys(names, 0.5))
        )
        time.sleep(0.5)


def check():
    x = Depot([CARS, *(battery(it, 0.01, 1, 0.5) for it in "ab")], {0: 1.8})
    x.read_charge("a")
    x.read_charge("b")
    x.stop("area", how=signal.SIGTERM)
    CONTROL or x.read_charge("a")
    x.start("area")
    time.sleep(3)
    for names in "a", "b", "a", "b", "ab", "ab":
        x.read_charge(names)
    x.stop("area", how=signal.SIGTERM)
    x.start("area")
    time.sleep(3)
    x.read()
    time.sleep(3)
    verdict = x.verdict(x.gate(0))
    status = x.status("area")
    drawn = 1.8 - sum(it.real for it in ({"cars": -0.5} | x.orders(0)).values())
    return drawn < 2 and "charge.csv" not in status["warnings"], (
        f"{verdict}; it tells {x.orders(0)}, so the line will carry {drawn / 2:.0%}; alarm {status['alarm']}; warning {status['warnings'].get('charge.csv')}"
    )


main(check)
