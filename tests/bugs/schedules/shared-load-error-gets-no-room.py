"""Each branch keeps room for the areas' stated errors, even if all their loads err the same way.

Twenty-five areas of 5 MW, each with a load error of 1 MW, are behind a line of 100 MVA. A cold snap raises them all.
With `--control` there are five areas of 25 MW, each with an error of 5.
"""

from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main
from harness.secure_exchange import case_text

AREAS, MISS_MW, RATING = [f"a{n}" for n in range(5 if CONTROL else 25)], 25, 100
CASE = grid(
    [bus(1, kind=3), bus(2)], [plant(1, 900), plant(2, 100)], [line(1, 2, 0.02, RATING)], [20, 90]
)


def check():
    x, mw, miss = Played(), 125 / len(AREAS), (MISS_MW / len(AREAS),) * 5
    for area in AREAS:
        x.add(area, (mw, 0), errors=(0.2, 0))
    places = "area,bus\n" + "".join(f"{it},2\n" for it in AREAS)
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": places})
    for area in AREAS:
        x.submit(area, [it | {"miss": miss} for it in steady(mw)])
    files = x.schedule()
    missed = loadings(CASE, files, {2: MISS_MW})[0] / RATING
    return missed <= 1.002, f"the line reaches {missed:.1%}; alarms: {files['alarms']}"


main(check)
