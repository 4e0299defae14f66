"""N24, N19, N29: a converted line must keep its RATEC.

Two lines in parallel, with RATEA 200 and RATEC 300 MVA, carry 220 MW. Either can carry it all after the other trips.
The control's load is 100 MW.
"""

from harness import CONTROL, TOP, main
from harness.foreign import Exchange, convert, raw
from harness.transmission import parse


def check():
    source, load = TOP / "grid.raw", 100 if CONTROL else 220
    lines = [(1, 2, circuit, 0.001, 0.01, 200, 240, 300, 1) for circuit in (1, 2)]
    source.write_text(raw([(1, 400, 3), (2, 400, 1)], [(2, load, 10)], [(1, load, 900)], lines))
    case = convert(source, lambda _: 20)
    files = {
        "interfaces.csv": "area,bus\nt,1\n",
        "contingencies.csv": "contingency,element,row\n*,branch,*\n",
    }
    schedule = Exchange({"transmission.m": case} | files).schedule()
    security = schedule["security"]
    return not security[
        "unsecured"
    ], f"rateC is {parse(case)['branch'][0, 7]}. {security['statement']}"


main(check)
