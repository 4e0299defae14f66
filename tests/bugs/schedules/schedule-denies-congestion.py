"""A schedule names its most congested branches.

A line of 100 MVA holds cheap power back in every period, and keeps room for an area's miss of 10 MW.
With `--control` the area misses nothing, so the line is full.
"""

from harness.played import Played, bus, grid, line, plant, steady
from harness.script import CONTROL, main
from harness.secure_exchange import case_text

CASE = grid(
    [bus(1, kind=3), bus(2)], [plant(1, 900), plant(2, 100)], [line(1, 2, 0.02, 100)], [20, 90]
)


def check():
    x = Played()
    x.add("a", (130, 0), errors=(0, 0.1))
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\na,2\n"})
    x.submit("a", steady(130, miss_mw=0 if CONTROL else 10))
    named = x.schedule()["congested"]
    return [(it["branch"], it["periods"]) for it in named] == [(1, 4)], f"congested: {named}"


main(check)
