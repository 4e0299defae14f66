"""Promises 2 and 3: an area on fallback holds its exchange. After `confirm-leap`, the periods of the leap are scheduled anew.

The exchange goes back to period 6, and the area hears of it and saves a summary for that cycle. It is then cut off.
Periods 7 and 8 are scheduled again, with the area on fallback, but it runs its battery as the leap's schedules said.
With --control it is cut off one cycle later.
"""

from harness import CONTROL, Stuck, main
from harness.leaps import Leapt


def check():
    x = Leapt()
    x.confirm(x.leap())
    x.wait_for_summary()
    if CONTROL:
        x.play(6)
    x.links.cut(["area"], x.members)
    for period in range(x.open_period(), 9):
        x.go_to(period, -7)
        x.read()
        cycle = x.gate(period)
    x.go_to(8, 1)
    x.read()
    if x.on_summary(cycle):
        raise Stuck("the area is not on fallback")
    return not any(abs(it.real) > 0.01 for it in x.orders(8).values()), (
        f"cycle {cycle} has the area on fallback for period 8, at {x.asked(cycle)[0]:.2f} MW. Its outputs are"
        f" {x.orders(8)}, so it draws {x.plant.flow()[0].real:.2f} MW. Its alarm is {x.status('area')['alarm']}"
    )


main(check)
