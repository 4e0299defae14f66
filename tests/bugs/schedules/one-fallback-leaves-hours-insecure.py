"""A schedule keeps every branch within `rateC` after each contingency where it can.

On 520 buses, a pocket draws 140 MW. One trip allows it to import 100, and another allows its plant of 36 MW to give 30.
Its area can give 20 MW, at 150 a MWh, which secures both. That area misses the first gate, and is on fallback then.
It has a summary at the next ten. With `--control` it has one at the first too.
"""

from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main, say
from harness.secure_exchange import case_text

BUSES, PERIODS = 520, 16
LINES = [(1, 4, 100), (1, 4, 100), (4, 2, 100), (4, 2, 100), (3, 2, 30), (3, 2, 30)]
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, kind=2), bus(4), *(bus(n, 0.1) for n in range(5, BUSES + 1))],
    [plant(1, 900), plant(3, 36)],
    [
        *(line(one, other, 0.01, mva) for one, other, mva in LINES),
        *(line(1 if n < 40 else n // 8, n, 0.02, 100) for n in range(5, BUSES + 1)),
    ],
    [20, 40],
)
TRIPS = {"circuit": [0, 2], "twin": [4]}


def check():
    x = Played(periods=PERIODS)
    plans = {"a": 140, "b": 0, "c": 0}
    for area, mw in plans.items():
        x.add(area, (mw, 0), price=150 if mw else 30)
    listed = "".join(f"{name},branch,{n + 1}\n" for name, rows in TRIPS.items() for n in rows)
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "interfaces.csv": "area,bus\na,2\nb,2\nc,2\n",
            "contingencies.csv": "contingency,element,row\n" + listed,
        }
    )
    found, ratings = [], [it[5] for it in CASE["branch"]]
    for cycle in range(1, 12):
        for area, mw in plans.items():
            if CONTROL or (area, cycle) != ("a", 1):
                x.submit(area, steady(mw, less=20 if mw else 0.01, periods=PERIODS))
        files = x.schedule()
        found.append(
            max((loadings(CASE, files, branches=it) / ratings).max() for it in TRIPS.values())
        )
        say(cycle, files["ending"], f"{found[-1]:.1%}", files["alarms"])
    count = sum(it > 1.002 for it in found[1:])
    return (
        not count,
        f"{count} of the 10 later cycles leave their first period insecure, at up to {max(found[1:]):.1%}",
    )


main(check)
