"""A reading comes some minutes after it was taken, and shows the battery fuller than was booked. It has been charging since.

So it is full now, and no fuller. Later outputs must not count on more than its capacity.
With `--control` the same reading comes at once.
"""

import time

from harness import CONTROL, Stuck, main, yard
from harness.formats import charge_text, iso, meter_text
from harness.plant import battery


def hold_at(x, period, p_mw):
    """The area is held, so the exchange that it is metered at is its setpoint."""
    x.deliver("area", "meter.csv", meter_text(iso(x.now()), p_mw, 0))
    time.sleep(1.5)
    return x.verdict(x.gate(period))


def check():
    x = yard.site([battery("a", 2, 0.6, 0.35)], load={0: 0.9}, toml=yard.settings(load=0, solar=0))
    x.load |= {1: 3.2, 2: 3.2}
    x.forecast()
    x.flexgate("admin", "hold", "t", "--note", "a fixed exchange")
    if hold_at(x, 0, 1.85) != "passed":
        raise Stuck("the first period did not pass")
    x.go_to(0, 1)
    with x.plant.lock:
        x.plant.energy["a"] = 0.59
        reading = charge_text(iso(x.now()), x.plant.energy)
    if not CONTROL:
        x.go_to(0, 9)
    x.deliver("area", "charge.csv", reading)
    time.sleep(3)
    verdicts = [hold_at(x, 1, 1.85), hold_at(x, 2, 1.85)]
    time.sleep(3)
    lack = x.plant.overdraft(2)
    return lack < 0.005, (
        f"the next two results are {verdicts}, with the rows {x.table('running.csv') + x.table('now.csv')} for a battery "
        f"of 0.6 MWh, which they overdraw by {lack:.3f} MWh; {yard.signs(x)}"
    )


main(check)
