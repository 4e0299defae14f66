"""On a day that is short of reserve, listing the generators' trips makes branches' trips insecure, and secures nothing.

Twelve buses, with 1,540 MW of plant for 1,256 MW of load. The first schedule lists only the branches. The third also lists the
generators, unless it is the control. A second power flow judges both against every trip.
"""

import numpy as np
from harness import CONTROL, main, say
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

LOADS = [198, 24, 73, 195, 48, 114, 184, 134, 94, 54, 75, 63]
PLANTS = [(8, 20, 110, 78, 52, 0), (4, 0, 190, 132, 61, 0), (3, 60, 310, 222, 60, 0), (3, 0, 340, 240, 42, 0.01),
          (7, 0, 350, 252, 71, 0.01), (7, 50, 240, 174, 67, 0.01)]  # fmt: skip
LINES = [(8, 9, 0.094, 400), (9, 11, 0.018, 300), (11, 3, 0.016, 300), (3, 10, 0.047, 500), (10, 2, 0.045, 200), (2, 7, 0.029, 400),
         (7, 4, 0.082, 300), (4, 5, 0.026, 300), (5, 6, 0.069, 500), (6, 1, 0.04, 400), (1, 12, 0.056, 200), (12, 8, 0.113, 500),
         (8, 9, 0.094, 400), (8, 10, 0.088, 300), (5, 7, 0.074, 500), (3, 2, 0.044, 200), (8, 11, 0.102, 200), (1, 12, 0.056, 400),
         (1, 5, 0.084, 200)]  # fmt: skip
CASE = {
    "baseMVA": 100,
    "bus": [
        [n + 1, 1 if n else 3, mw, round(mw / 4), 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95]
        for n, mw in enumerate(LOADS)
    ],
    "gen": [[at, 0, 0, q, -q * 2 / 3, 1, 100, 1, most, least] for at, least, most, q, *_ in PLANTS],
    "gencost": [[2, 0, 0, 3, bend, price, 0] for *_, price, bend in PLANTS],
    "branch": [[a, b, x / 8, x, x / 2, mva, 0, 0, 0, 0, 1] for a, b, x, mva in LINES],
}
BRANCHES = "contingency,element,row\n*,branch,*\n"


def unsecured(grid, files):
    """In the first period, each with its worst loading."""
    v, output = (it[0] for it in state(files))
    trips = {f"branch-{n + 1}": ([n], []) for n in range(len(LINES))} | {
        f"generator-{n + 1}": ([], [n]) for n in range(len(PLANTS))
    }
    found = {}
    for name, trip in trips.items():
        after = grid.after(v, output, *trip)
        share = (after[1] / grid.rate_c).max() if after else np.inf
        past = (
            np.where(
                after[2] != 0, np.maximum(after[2] - grid.gen[:, 8], grid.gen[:, 9] - after[2]), 0
            ).max()
            if after
            else 0
        )
        if share > 1.003 or past > 0.06:
            found[name] = f"{share:.0%}, {max(past, 0):.1f} MW"
    return found


def check():
    x, grid = Exchange(), Grid(CASE)
    x.begin({"transmission.m": case_text(CASE), "contingencies.csv": BRANCHES})
    before = unsecured(grid, x.schedule())
    x.give("contingencies.csv", BRANCHES + ("" if CONTROL else "*,generator,*\n"))
    files = [x.schedule() for _ in range(2)][-1]
    after = unsecured(grid, files)
    say("Before:", before, "\nAfter:", after)
    lost, gained = sorted(set(after) - set(before)), sorted(set(before) - set(after))
    return len(lost) <= len(gained), (
        f"the schedule is {files['ending']} with {len(after)} of 25 trips unsecured, where {len(before)} would do. It loses {lost} and gains {gained}"
    )


main(check)
