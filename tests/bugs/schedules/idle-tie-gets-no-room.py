"""Each branch keeps room for its share of the areas' misses, "both in the intact grid and after each contingency".

An area that imports 70 MW, and may miss that by 35, lies between a line of 100 MVA and a tie to a region that nearly
covers its own load. The tie carries 7 MW to that region, and `contingencies.csv` lists it. It trips while the area
draws its 35 MW more. With `--control` the region's plant is cheaper, so the tie brings power in.
"""

import numpy as np
from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main, say
from harness.secure_exchange import case_text

PLAN_MW, MISS_MW, RATING, RESPONSE = 70, 35, 100, np.array([1, 9, 0])
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, 100)],
    [plant(1, 300), plant(3, 900), plant(2, 40)],
    [line(1, 2, 0.08, RATING), line(3, 2, 0.01, 300)],
    [],
)
CASE["gencost"] = [[2, 0, 0, 3, *it, 0] for it in ((0.25, 20), (0, 40 if CONTROL else 59), (0, 90))]


def check():
    x = Played()
    x.add("a", (PLAN_MW, 0), price=500, errors=(0, 0.2))
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "interfaces.csv": "area,bus\na,2\n",
            "units.csv": "generator,response\n1,1\n2,9\n",
            "contingencies.csv": "contingency,element,row\ntie,branch,2\n",
        }
    )
    found, trip = [], dict(branches=[1], response=RESPONSE)
    for _ in range(3):
        x.submit("a", steady(PLAN_MW, miss_mw=MISS_MW))
        files = x.schedule()
        exact = loadings(CASE, files, **trip)[0] / RATING
        found.append(loadings(CASE, files, {2: MISS_MW}, **trip)[0] / RATING)
        say(files["ending"], f"{exact:.1%}, {found[-1]:.1%} |", files["security"]["statement"])
    return (
        max(found) <= 1.002,
        f"after the trip the line is at {exact:.1%}, and at up to {max(found):.1%} with the stated miss; alarms: {files['alarms']}",
    )


main(check)
