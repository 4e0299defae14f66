"""Each branch keeps room for its share of the areas' misses, or the schedule raises an alarm.

A town of 140 MW, with a load error of 10%, hangs on a line of 100 MVA. Beside it are a peaker, and a wind park
with a `limit_profile`. The wind is at 2% now, and picks up to 90% over the next 12 hours.
In the first period the town draws 10% more. Nothing trips. With `--control` the wind stays at 2% all day.
"""

import numpy as np
from harness import town
from harness.formats import iso
from harness.played import bus, grid, line, loadings, plant
from harness.script import CONTROL, main, say

LOAD_MW, RATING, CALM = 140, 100, 0.02
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, kind=2)],
    [plant(1, 400), plant(3, 600), plant(2, 60)],
    [line(1, 2, 0.02, RATING), line(3, 2, 0.01, 700)],
    [20, 0, 90],
)


def lists(site):
    wind = lambda n: np.interp(n, [4, 48], [CALM, CALM if CONTROL else 0.9])
    rows = (f"{iso(site.at(n))},1,{wind(n):.4f}\n" for n in range(-2, 130))
    return {
        "profiles.csv": "time,load,wind\n" + "".join(rows),
        "units.csv": "generator,limit_profile\n2,wind\n",
    }


def check():
    files = town.schedule(CASE, 2, LOAD_MW, lists)
    # The park is flat out, so the other two share the miss by their ranges.
    shares = np.array([400, 0, 60])
    exact = loadings(CASE, files)[0] / RATING
    missed = loadings(CASE, files, {2: town.ERROR * LOAD_MW}, response=shares)[0] / RATING
    say(files["ending"], "| first period's outputs:", [it["p_mw"][0] for it in files["generators"]])
    return (
        missed <= 1.002,
        f"in the first period the line is at {exact:.1%}, and at {missed:.1%} with the town's load 10% up; alarms: {files['alarms']}",
    )


main(check)
