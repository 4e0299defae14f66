"""A published violation is true, and a generator keeps its ramp.

Pumped storage of -300 to 300 MW, with a ramp of 100, is out for two periods, and so at 0 MW. With `--control` its `Pmin` is 0.
"""

from harness import CONTROL, iso, main, rows
from harness.grids import Exchange, branch, bus, case, generator

RAMP_MW = 100


def check():
    x, store = Exchange(), generator(2, 300, 100)
    store[9] = 0 if CONTROL else -300
    x.begin({
        "transmission.m": case([bus(1, kind=3), bus(2, 400, 50, 2)], [generator(1, 900, 300), store], [branch(1, 2, 0.01, 900)], [40, 30]),
        "units.csv": f"generator,limit_profile,floor_profile,ramp_mw,response\n2,,,{RAMP_MW},\n",
        "outages.csv": f"element,row,from,until\ngenerator,2,,{iso(x.first + 1799)}\n",
    })  # fmt: skip
    files = x.schedule()
    told = [round(it, 1) for it in files["generators"][1]["p_mw"]]
    step = max(abs(a - b) for a, b in zip(told, told[1:]))
    violations = rows(x.folder("scheduler") / "outputs/violations.csv")
    return (
        step < RAMP_MW + 0.1 and not violations,
        f"it is told {told[:6]} MW, a step of {step}, with {len(violations)} violations listed",
    )


main(check)
