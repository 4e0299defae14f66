"""Within the stated errors, the exchange misses its setpoint by no more than the summary's `miss`.

The area's summaries hold its plants firm, so `miss` has only the loads' error. In each of twelve cycles it is ordered
to export all that it can. The script follows `now.csv` with 30% less sun, and the loads as forecast.
With `--control` the band is one voltage, so that no output has to follow the voltage.
"""

from harness import CONTROL, Stuck, main, say
from harness.published import misses
from harness.two_plants import SOLAR_ERROR, TwoPlants, description


def check():
    x = TwoPlants(description([1.02, 1.02] if CONTROL else [1.0, 1.02]))
    found = []
    for period in range(12):
        cycle = x.pass_gate(period, ",-50")
        _, stated, _, _, tolerance = misses(x, "a", cycle)[0]
        setpoint, told = x.admin.setpoints("a", cycle).periods[0].p_mw, x.told()
        usual, dull = (x.exchange(period, told, sun).real for sun in (1, 1 - SOLAR_ERROR))
        if abs(usual - setpoint) > tolerance + 0.0011:
            raise Stuck(f"on the forecast the outputs make {usual:.4f} MW, not {setpoint:.4f}")
        line = (
            f"cycle {cycle} has a setpoint of {setpoint:.3f} MW and a miss of {stated:.3f} MW,"
            f" and with less sun the exchange is {dull - setpoint:.3f} MW off"
        )
        say(line)
        found.append((dull - setpoint - stated - tolerance, line))
    beyond = sum(it > 0.0011 for it, _ in found)
    return not beyond, f"{beyond} of {len(found)} cycles pass their miss. At worst, {max(found)[1]}"


main(check)
