"""A line keeps no more room than its areas' misses need.

A line of 100 MVA carries almost only P, to an area that may miss by 10 Mvar and no MW. That needs under 2 MW of room.
With `--control` the area misses by nothing.
"""

from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main
from harness.secure_exchange import case_text

CASE = grid(
    [bus(1, kind=3), bus(2, 125)],
    [plant(1, 900), plant(2, 80, mvar=0)],
    [line(1, 2, 0.02, 100)],
    [20, 90],
)


def check():
    x, mvar = Played(), 0 if CONTROL else 10
    x.add("a", (5, 0), errors=(0, 0.1))
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\na,2\n"})
    x.submit("a", [it | {"miss": (0, 0, mvar, mvar, 0)} for it in steady(5)])
    files = x.schedule()
    worst = max(loadings(CASE, files, {2: it * 1j})[0] for it in (-mvar, mvar))
    return worst > 97, f"at its worst miss, the line of 100 MVA carries {worst:.1f}"


main(check)
