"""An area is paused over a gate. Meanwhile its load's forecast for period 40 falls by 1%, half of its stated error.

Its one battery need only give 0.03 MW less then. The script works those outputs out, and checks every limit, so the result must be `passed`.
With `--control` the forecast is delivered again unchanged.
"""

import cmath
import math
import signal
import time

from harness import CONTROL, Stuck, main
from harness.one_area import SETTINGS, Site
from harness.plant import IMPEDANCE, RATING_MVA, battery

ERROR, CAPACITY, HOLDS = 0.02, 4, 3


def loading_of(drawn):
    """The line's, by power flow at the lowest voltage of the band."""
    voltage = 0.99
    for _ in range(20):
        voltage = 0.99 - IMPEDANCE * (drawn / voltage).conjugate()
    return abs(drawn / voltage) / RATING_MVA


def carries(x, setpoints):
    """The battery's outputs follow from the exchange. Gives its least and most charge, and the line's highest loading."""
    held, charges, loadings = HOLDS, [], []
    for period, point in enumerate(setpoints):
        exchange, load = complex(point.p_mw, point.q_mvar), x.load.get(period, 1.0)
        drawn = exchange - IMPEDANCE * abs(exchange) ** 2
        given = load - drawn
        if abs(given.real) > 2 or abs(given.imag) > 0.3:
            raise Stuck(f"period {period} is beyond the battery")
        charges.append(held := held - given.real / 4)
        errors = (cmath.rect(ERROR * load, math.radians(angle)) for angle in range(360))
        loadings.append(max(loading_of(drawn + error) for error in errors))
    return min(charges), max(charges), max(loadings)


def check():
    settings = SETTINGS.replace("= 0\n", f"= {ERROR}\n")
    x = Site(
        [battery("a", 2, CAPACITY, HOLDS)],
        load={0: 3.0, 40: 3.0},
        prepare=lambda x: x.deliver("area", "area.toml", settings),
    )
    x.send("area", signal.SIGSTOP)
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck("the area is on fallback")
    x.load[40] = 3.0 if CONTROL else 2.97
    x.forecast()
    x.send("area", signal.SIGCONT)
    verdict = x.verdict(cycle)
    least, most, loading = carries(x, x.admin.setpoints("t", cycle).periods)
    if least < 0 or most > CAPACITY or loading > 1:
        raise Stuck(f"it truly can't be carried: {least} to {most} MWh, loading {loading}")
    x.go_to(0, 1)
    time.sleep(2)
    return verdict == "passed", (
        f"outputs exist that keep the charge within {least:.2f} and {most:.2f} of {CAPACITY} MWh, and the line under {loading:.1%}. "
        f"The result: {verdict} {x.results('t')[cycle].detail}; now.csv {x.table('now.csv')}; the line is at {x.loading():.0%}"
    )


main(check)
