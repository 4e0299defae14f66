"""With little spare capacity, no more generators' trips lack reserve than must.

Twenty-four plants share two buses, and have 4% more capacity than the load needs. An integer programme finds the dispatch
that secures the most trips, with 20 kW to spare at each plant. With `--control` they have 30% more.
"""

import numpy as np
from harness import CONTROL, Stuck, main
from harness.aftermath import Grid
from harness.played import bus, grid, plant
from harness.secure_exchange import Exchange, case_text, state
from scipy.optimize import Bounds, LinearConstraint, milp

MOST = np.array([50, 600, 200, 400, 100, 50, 600, 900, 100, 900, 100, 50, 900, 300, 100, 200, 400, 900, 100, 50, 900, 600, 600, 100])  # fmt: skip
PRICES = [47, 80, 20, 83, 29, 41, 41, 44, 51, 72, 66, 38, 57, 75, 86, 51, 72, 65, 86, 82, 87, 22, 73, 44]  # fmt: skip
LOAD, SPARE_MW = MOST.sum() / (1.3 if CONTROL else 1.04), 0.02
PLANTS = [plant(1 + n % 2, it) for n, it in enumerate(MOST)]
LINE = [1, 2, 0, 0.005, 0, 9000, 0, 0, 0, 0, 1, -360, 360]
CASE = grid([bus(1, LOAD / 2, kind=3), bus(2, LOAD / 2, kind=2)], PLANTS, [LINE], PRICES)


def unsecured(v, output):
    """The trips after which a plant would pass its limit, by the harness's own power flow."""
    after = (Grid(CASE).after(v, output, [], [n])[2] for n in range(len(MOST)))
    return [n + 1 for n, it in enumerate(after) if (it - MOST).max() > 0.06]


def fewest():
    """The line is lossless, and the plants that are left share a loss by their sizes."""
    count, rows, most = len(MOST), [], []
    for lost in range(count):
        for other in set(range(count)) - {lost}:
            row, share = np.zeros(2 * count), MOST[other] / (MOST.sum() - MOST[lost])
            row[[other, lost, count + lost]] = 1, share, -share * MOST[lost] - SPARE_MW
            rows.append(row)
            most.append(MOST[other] - SPARE_MW)
    is_flag = np.repeat([0, 1], count)
    limits = [LinearConstraint(rows, ub=most), LinearConstraint(1 - is_flag, LOAD, LOAD)]
    found = milp(
        is_flag,
        constraints=limits,
        integrality=is_flag,
        bounds=Bounds(0, np.r_[MOST, np.ones(count)]),
    )
    if not found.success:
        raise Stuck(found.message)
    return round(found.fun)


def check():
    x = Exchange(periods=1, replicas=1)
    listed = "contingency,element,row\n*,generator,*\n"
    x.begin({"transmission.m": case_text(CASE), "contingencies.csv": listed})
    files = x.schedule()
    left, least = unsecured(*(it[0] for it in state(files))), fewest()
    return (
        len(left) <= least,
        f"the schedule is {files['ending']}, and {len(left)} trips lack reserve where {least} must",
    )


main(check)
