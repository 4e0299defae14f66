"""docs/area.md: with no rows the plant must "hold the exchange", and the meter's check counts "the last [outputs]
before a time with no rows, whose exchange the plant holds". So an exact meter and an exact forecast must pass.

An order has the battery give 0.7 MW. The scheduler is then down for four gates, and the plant holds the exchange.
--restart: it is down for one gate, and the area is restarted meanwhile.
--wipe: no gate is missed, but the area loses its `state` in the middle of a period, two minutes after a reading.
--control: the scheduler is down for one gate, and nothing else happens.
"""

import sys
import time

from harness import yard
from harness.formats import iso, meter_text
from harness.plant import battery
from harness.script import CONTROL, Stuck, main

RESTART, WIPE = (it in sys.argv and not CONTROL for it in ("--restart", "--wipe"))


def order(x):
    text = f"area,from,until,min_mw,max_mw\nt,{iso(x.at(0))},{iso(x.at(12))},,0.3\n"
    x.deliver("scheduler", "orders.csv", text)


def check():
    x = yard.site([battery("store", 1, 40, 30)], prepare=order)
    x.pass_gate(0)
    x.go_to(0, 5)
    x.read()
    held = x.plant.flow()[0]
    if abs(held.real - 0.3) > 0.01:
        raise Stuck(f"the area draws {held}")
    # With no rows, the plant holds the exchange. The load is steady, so the battery goes on as it was.
    rows, last = x.plant.orders, x.plant.orders(0)
    x.plant.orders = lambda period: rows(period) or last

    def read():
        now = x.plant.flow()[0]
        text = meter_text(iso(round(x.now(), 3)), f"{now.real:.6f}", f"{now.imag:.6f}")
        x.ack("area", x.deliver("area", "meter.csv", text))
        x.read_charge()

    missed = 0 if WIPE else 1 if RESTART or CONTROL else 4
    if WIPE:
        x.go_to(0, 6)
        read()
        x.wipe("area")
        x.go_to(0, 8)
        x.start("area")
        x.expect("the new start", lambda: x.view("t").status.incarnation > 1)
    else:
        x.stop("scheduler")
        for period in range(1, missed + 1):
            x.go_to(period, -2)
            time.sleep(1)
            x.go_to(period, 3)
            read()
        if RESTART:
            x.stop("area")
            x.start("area")
            x.go_to(1, 5)
            read()
        x.start("scheduler")
    x.wait_for_summary()
    cycle = x.gate(missed + 1)
    verdict = x.verdict(cycle)
    return verdict == "passed", f"the result is {verdict}: {x.results('t')[cycle].detail}"


main(check)
