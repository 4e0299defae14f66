"""docs/area.md: with no rows the plant must "hold the exchange". So an exact meter and an exact forecast must pass.

A new area has had no rows yet. Its load rises from 1 to 1.5 MW, as forecast, and its battery holds the exchange at 1 MW.
--control: the battery stays idle.
"""

import time

from harness import yard
from harness.formats import iso, meter_text, unix
from harness.plant import battery
from harness.script import CONTROL, main


def check():
    x = yard.site([battery("store", 1, 40, 30)], load={n: 1.5 for n in range(130)})
    x.wait_for_summary()
    x.stop("scheduler")
    rows = x.plant.orders
    x.plant.orders = lambda period: rows(period) or {"store": 0j if CONTROL else 0.5 + 0j}
    x.go_to(0, 3)
    time.sleep(2)
    x.go_to(0, 5)
    now = x.plant.flow()[0]
    text = meter_text(iso(round(x.now(), 3)), f"{now.real:.6f}", f"{now.imag:.6f}")
    x.ack("area", x.deliver("area", "meter.csv", text))
    x.read_charge()
    x.start("scheduler")
    x.expect("the open cycle", lambda: unix(x.cycle().start) == x.at(1))
    x.wait_for_summary()
    cycle = x.gate(1)
    verdict = x.verdict(cycle)
    return verdict == "passed", f"the result is {verdict}: {x.results('t')[cycle].detail}"


main(check)
