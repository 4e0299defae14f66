"""Each branch keeps room for its share of the areas' misses, "both in the intact grid and after each contingency".

An area that imports 76 MW, and may miss that by 30, is fed by a strong line and a weak one of 100 MVA.
`contingencies.csv` lists the strong line. It trips while the area draws its 30 MW more. Idle spurs elsewhere bring
the grid to 520 buses. With `--control` they bring it to 480.
"""

from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main, say
from harness.secure_exchange import case_text

PLAN_MW, MISS_MW, RATING, BUSES = 76, 30, 100, 480 if CONTROL else 520
CASE = grid(
    [bus(1, kind=3), bus(2), *(bus(n, 0.1) for n in range(3, BUSES + 1))],
    [plant(1, 900), plant(2, 40)],
    [
        line(1, 2, 0.003, 300),
        line(1, 2, 0.08, RATING),
        *(line(1 if n < 24 else n // 8, n, 0.02, 100) for n in range(3, BUSES + 1)),
    ],
    [20, 90],
)


def check():
    x = Played()
    x.add("a", (PLAN_MW, 0), price=500, errors=(0, 0.2))
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "interfaces.csv": "area,bus\na,2\n",
            "contingencies.csv": "contingency,element,row\nstrong,branch,1\n",
        }
    )
    found = []
    for _ in range(3):
        x.submit("a", steady(PLAN_MW, miss_mw=MISS_MW))
        files = x.schedule()
        exact = loadings(CASE, files, branches=[0])[1] / RATING
        found.append(loadings(CASE, files, {2: MISS_MW}, branches=[0])[1] / RATING)
        say(files["ending"], f"{exact:.1%}, {found[-1]:.1%} |", files["security"]["statement"])
    return (
        max(found) <= 1.002,
        f"after the trip the weak line is at {exact:.1%}, and at up to {max(found):.1%} with the stated miss; alarms: {files['alarms']}",
    )


main(check)
