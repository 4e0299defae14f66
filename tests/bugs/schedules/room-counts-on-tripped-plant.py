"""Each branch keeps room for its share of the areas' misses, "both in the intact grid and after each contingency".

A town of 130 MW, with a load error of 10%, hangs on a line of 100 MVA. Beside it are a peaker, and a large plant
behind its own transformer. `contingencies.csv` lists that plant. The plant trips while the town draws 10% more.
With `--control` the list names the plant's transformer, whose trip takes the same plant off the grid.
"""

from harness import town
from harness.played import bus, grid, line, loadings, plant
from harness.script import CONTROL, main, say

LOAD_MW, RATING = 130, 100
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, kind=2)],
    [plant(1, 300), plant(3, 900), plant(2, 100)],
    [line(1, 2, 0.02, RATING), line(3, 2, 0.01, 1000)],
    [20, 40, 90],
)


def check():
    listed = f"contingency,element,row\nplant,{'branch' if CONTROL else 'generator'},2\n"
    files = town.schedule(CASE, 2, LOAD_MW, lambda _: {"contingencies.csv": listed})
    trip = {"branches" if CONTROL else "generators": [1]}
    exact = loadings(CASE, files, **trip)[0] / RATING
    missed = loadings(CASE, files, {2: town.ERROR * LOAD_MW}, **trip)[0] / RATING
    say(files["ending"], "|", files["security"]["statement"])
    return (
        missed <= 1.002,
        f"after the trip the line is at {exact:.1%}, and at {missed:.1%} with the town's load 10% up; alarms: {files['alarms']}",
    )


main(check)
