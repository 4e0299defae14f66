"""The scheduler "gives room up if keeping it would ... leave a contingency unsecured".

On 520 buses, a pocket draws 125 MW over a line of 100 MVA, and from a plant that may give only 30 MW if it is to stay
secure. Its area may miss by 10 MW, so there is either room or security. In cycle 1 alone it plans 140 MW, and
can't be secured. Cycles 2 to 5 can be. With `--control` cycle 1 is like the others.
"""

from harness.played import Played, bus, grid, line, loadings, plant, steady
from harness.script import CONTROL, main, say
from harness.secure_exchange import case_text

BUSES, PERIODS, RATING = 520, 16, 30
CASE = grid(
    [bus(1, kind=3), bus(2), bus(3, kind=2), *(bus(n, 0.1) for n in range(4, BUSES + 1))],
    [plant(1, 900), plant(3, 60)],
    [
        line(1, 2, 0.02, 100),
        line(3, 2, 0.02, RATING),
        line(3, 2, 0.02, RATING),
        *(line(1 if n < 32 else n // 8, n, 0.02, 100) for n in range(4, BUSES + 1)),
    ],
    [20, 40],
)


def check():
    x = Played(periods=PERIODS)
    x.add("a", (125, 0), errors=(0, 0.1))
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "interfaces.csv": "area,bus\na,2\n",
            "contingencies.csv": "contingency,element,row\ntwin,branch,2\n",
        }
    )
    found = []
    for mw in [125 if CONTROL else 140] + [125] * 4:
        x.submit("a", steady(mw, miss_mw=10, periods=PERIODS))
        files = x.schedule()
        found.append(loadings(CASE, files, branches=[1])[2] / RATING)
        say(files["cycle"], files["ending"], f"{found[-1]:.1%}", files["alarms"])
    shown = ", ".join(f"{it:.1%}" for it in found[1:])
    return max(found[1:]) <= 1.002, f"after the trip, cycles 2 to 5 load the twin to {shown}"


main(check)
