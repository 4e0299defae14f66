"""Each branch keeps room for its share of the areas' misses, or the schedule raises an alarm.

A town of 150 MW, with a load error of 10%, is fed by a line of 40 MVA and, beside that, by a network at another
voltage, through two transformers. Both are YNd5, so each has a shift of 150°, and the two cancel round the loop.
With `--control` both shifts are 0. That is the same grid in all but the angles of two buses.
"""

from harness import town
from harness.played import bus, grid, line, loadings, plant
from harness.script import CONTROL, main, say

LOAD_MW, RATING, SHIFT = 150, 40, 0 if CONTROL else 150
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3), bus(4)],
    [plant(1, 400), plant(2, 100)],
    [
        line(1, 2, 0.12, RATING),
        line(1, 3, 0.02, 300, SHIFT),
        line(3, 4, 0.05, 300),
        line(2, 4, 0.02, 300, SHIFT),
    ],
    [20, 90],
)


def check():
    files = town.schedule(CASE, 2, LOAD_MW)
    exact = loadings(CASE, files)[0] / RATING
    missed = loadings(CASE, files, {2: town.ERROR * LOAD_MW})[0] / RATING
    say(files["ending"], f"at a cost of {files['costs']['cost']:.0f}")
    return (
        missed <= 1.002,
        f"the line is at {exact:.1%}, and at {missed:.1%} with the town's load 10% up; alarms: {files['alarms']}",
    )


main(check)
