"""docs/area.md: a reading is compared with "the exchange that the newest forecast would make", and while the two are far
apart, "each new schedule is `unverifiable`". A reading that no device could explain must raise that alarm.

A factory draws 2.4 MW all day behind a line of 2 MVA, beside a battery of 0.6 MW. The forecast is right for period 0, and
wrongly has 0.2 MW from period 1 on. The scheduler is down for six gates, and the plant holds the exchange of 1.9 MW.
--once: it is down for one gate. --control: it is down for none.
"""

import sys
import time

from harness import yard
from harness.formats import iso, meter_text, unix
from harness.plant import battery
from harness.script import CONTROL, main, say

MISSED = 0 if CONTROL else 1 if "--once" in sys.argv else 6


def check():
    x = yard.site([battery("store", 0.6, 40, 30)], load={n: 2.4 for n in range(-2, 130)})
    x.pass_gate(0)
    x.go_to(0, 5)
    x.read()
    rows, last = x.plant.orders, x.plant.orders(0)
    x.plant.orders = lambda period: rows(period) or last
    lines = (f"{iso(x.at(n))},{2.4 if n < 1 else 0.2},0,0.5\n" for n in range(130))
    x.ack("area", x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines)))

    def read():
        now = x.plant.flow()[0]
        text = meter_text(iso(round(x.now(), 3)), f"{now.real:.6f}", f"{now.imag:.6f}")
        x.ack("area", x.deliver("area", "meter.csv", text))
        x.read_charge()
        time.sleep(1.5)
        say(f"the meter reads {now.real:.2f} MW; warnings: {list(x.status('area')['warnings'])}")

    if MISSED:
        x.stop("scheduler")
    else:
        x.pass_gate(1)
    for period in range(1, max(MISSED, 1) + 1):
        x.go_to(period, -2)
        time.sleep(1)
        x.go_to(period, 1.5)
        time.sleep(2)  # The area notes the new period well before the reading.
        x.go_to(period, 5)
        read()
    if MISSED:
        x.start("scheduler")
    period = max(MISSED, 1) + 1
    x.expect("the open cycle", lambda: unix(x.cycle().start) == x.at(period))
    x.wait_for_summary()
    verdict = x.verdict(x.gate(period))
    return verdict != "passed", (
        f"the result is {verdict}, and its rows load the line to {x.plant.flow(period)[1]:.0%};"
        f" {yard.signs(x)}"
    )


main(check)
