"""The intact grid's voltages keep room for the areas' misses.

An area at the end of a long line would take its bus under 0.95 pu, so it is moved. It may draw 6 MW and 3 Mvar more.
A condenser there holds the voltage, but has no more Q to give. With `--control` there is no condenser.
With `--tolerance` there is none either, and the area has a tolerance of 6.8 MVA in place of that miss.
"""

import sys

from harness.played import Played, bus, grid, line, plant, steady
from harness.script import CONTROL, main
from harness.secure_exchange import case_text, state

REACTANCE, MORE, LEAST_PU = 0.4, 6 + 3j, 0.95
IS_TOLERANCE = "--tolerance" in sys.argv and not CONTROL
CONDENSER = [] if CONTROL or IS_TOLERANCE else [[2, 0, 0, 0, -10, 1, 100, 1, 0, 0]]
PLANTS = [plant(1, 900), *CONDENSER]
CASE = grid([bus(1, kind=3), bus(2)], PLANTS, [line(1, 2, REACTANCE, 900)], [20] * len(PLANTS))


def check():
    x = Played()
    x.add("a", (110, 0), price=80, errors=(0, 0 if IS_TOLERANCE else 0.1))
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\na,2\n"})
    stated = {"tolerance": 6.8} if IS_TOLERANCE else {"miss": (0, MORE.real, 0, MORE.imag, 0)}
    x.submit("a", [it | stated for it in steady(110, less=100)])
    files = x.schedule()
    power = (x.setpoints("a", files["cycle"])[0] + MORE) / 100
    far = source = state(files)[0][0][0]
    for _ in range(200):
        far = source - REACTANCE * (0.05 + 1j) * (power / far).conjugate()
    return (
        abs(far) > LEAST_PU - 1e-4,
        f"with the miss the bus is at {abs(far):.4f} pu; alarms: {files['alarms']}",
    )


main(check)
