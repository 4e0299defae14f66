"""Room is given up only if keeping it would break a limit, leave a contingency unsecured or cost more than an overload.

A pocket draws 128 MW, over a line of 100 MVA and from a plant that may give only 30 MW if it is to stay secure.
A town there may miss by 10 MW. Another area can give 20 MW, at 30 a MWh, and its summary is the last to come.
With `--control` that summary comes first. The gate freezes the same summaries either way.
"""

from harness import rehearsed
from harness.played import bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main, say

MISS_MW, RATING = 10, 100
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, kind=2)],
    [plant(1, 900), plant(3, 60)],
    [line(1, 2, 0.02, RATING), line(3, 2, 0.02, 30), line(3, 2, 0.02, 30)],
    [20, 40],
)


def check():
    town, late = steady(100, miss_mw=MISS_MW), steady(24.8, less=20, miss_mw=0)
    files, mw, resumed = rehearsed.schedule(CASE, "twin,branch,2\n", town, late, 30, CONTROL)
    exact, missed = (loadings(CASE, files, {2: it})[0] / RATING for it in (0, MISS_MW))
    say(f"{files['ending']}; resumed {resumed}; the late area gives {24.8 - mw:.1f} of its 20 MW")
    return (
        missed <= 1.002 and not files["security"]["unsecured"],
        f"the line is at {exact:.1%}, and at {missed:.1%} with the stated miss; alarms: {files['alarms']}",
    )


main(check)
