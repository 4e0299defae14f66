"""A schedule keeps every branch within `rateC` after each contingency where it can, and nothing rests on a stand-in.

A pocket draws 140 MW. One trip allows it to import 100, and another allows its plant of 36 MW to give 30. An area
there can give 20 MW, at 150 a MWh, which secures both. Its summary is the last to come.
With `--control` that summary comes first. The gate freezes the same summaries either way.
"""

from harness import rehearsed
from harness.played import bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main, say

LINES = [(1, 4, 100), (1, 4, 100), (4, 2, 100), (4, 2, 100), (3, 2, 30), (3, 2, 30)]
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, kind=2), bus(4)],
    [plant(1, 900), plant(3, 36)],
    [line(one, other, 0.01, mva) for one, other, mva in LINES],
    [20, 40],
)
TRIPS = {"circuit": [0, 2], "twin": [4]}


def check():
    listed = "".join(f"{name},branch,{n + 1}\n" for name, rows in TRIPS.items() for n in rows)
    town, late = steady(112, miss_mw=0), steady(24.8, less=20, miss_mw=0)
    files, mw, resumed = rehearsed.schedule(CASE, listed, town, late, 150, CONTROL)
    ratings = [it[2] for it in LINES]
    worst = max((loadings(CASE, files, branches=it) / ratings).max() for it in TRIPS.values())
    say(f"{files['ending']}; resumed {resumed}; the late area gives {24.8 - mw:.1f} of its 20 MW")
    return (
        worst <= 1.002,
        f"the worst loading after a trip is {worst:.1%}; alarms: {files['alarms']}",
    )


main(check)
