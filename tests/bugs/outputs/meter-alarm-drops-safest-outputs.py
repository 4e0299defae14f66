"""A period in which the devices' plans break a limit must get outputs, if only the safest ones (A2, A12).

A works draws 1 MW, and 3 MW in period 1, behind a line of 2 MVA. The forecast has that, and a battery can carry it.
One reading in period 0 catches the works at 1.4 MW, with a stated error of 2%. The control's reads 1.0 MW.
"""

import time

from harness import yard
from harness.plant import battery
from harness.script import CONTROL, main, say
from harness.waiting import until


def check():
    x = yard.site([battery("store", 2, 4, 3)], load={1: 3.0})
    x.pass_gate(0)
    x.go_to(0, 3)
    x.read()
    time.sleep(3)
    x.go_to(0, 5)
    x.plant.load = x.load | {0: 1.0 if CONTROL else 1.4}
    x.read()
    x.plant.load = x.load
    time.sleep(2)
    x.wait_for_summary()
    cycle = x.gate(1)
    verdict = x.verdict(cycle)
    say(verdict, x.results("t")[cycle].detail)
    x.go_to(0, 11)
    x.read()  # It agrees with the forecast again, four minutes before the peak.
    x.go_to(1, 0.5)
    until(lambda: x.orders(1), 10)
    say(x.orders(1), yard.signs(x))
    loading = x.loading()
    return (
        loading <= 1,
        f"{verdict}: period 1 has the rows {x.orders(1)}, and the line is at {loading:.0%}",
    )


main(check)
