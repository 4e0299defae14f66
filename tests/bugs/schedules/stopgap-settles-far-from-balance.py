"""journal/bugs/surplus-day-skips-cycle.md: "A stopgap's surplus is true, but may be a few percent larger than it must".

Two plants must give 67 MW to a load of 10, on 2,000 buses, so the day ends in a stopgap. A load of 30 MW at the end of a weak
spur can't all be served either. With both plants at their least and that load shed, no period is over 105 MW out of balance.
It is stopgap-rests-far-from-balance with other loads and another spur. --control: there is no spur.
"""

from collections import Counter

import numpy as np
from harness import CONTROL, Stuck, iso, main, rows, unix
from harness.capped import Capped
from harness.played import bus, grid, plant
from harness.secure_exchange import case_text, series

NAME, N, DEADLINE_S = "scheduler-1", 2000, 30
LOADS = np.roll(np.random.default_rng(9).uniform(0.3, 1.2, 200).round(3), -27)


def line(one, other, r, x, mva):
    return [one, other, r, x, 0, mva, 0, 0, 0, 0, 1, -360, 360]


def case():
    buses = [bus(1, kind=3), bus(2, 10, 10), bus(3, kind=2), *map(bus, range(4, N + 1))]
    lines = [
        line(1, 2, 0.011, 0.048, 258),
        line(1, 3, 0.019, 0.262, 217),
        line(3, 2, 0.026, 0.148, 230),
        line(3, 2, 0.005, 0.07, 285),
        line(1, 2, 0.102, 0.299, 120),
        *(line(1 if n < 42 else 4 + (n + 1) % 39, n + 1, 0.002, 0.02, 100) for n in range(3, N)),
    ]
    plants = [plant(1, 480, 0, 300), plant(1, 115, 23, 300), plant(3, 100, 0, 5)]
    plants.append(plant(3, 44, 44, 0))
    if not CONTROL:
        buses.append(bus(N + 1, 30, 10))
        lines.append(line(2, N + 1, 0.5, 3, 100))
    return grid(buses, plants, lines, [30, 66, 38, 0, 40][: len(plants)])


def check():
    clock = f"[clock]\npublish_within_s = {DEADLINE_S}\n"
    x = Capped(periods=96, schedulers=1, case=case_text(case()), clock=clock, threads=1)
    start = unix(x.cycle().start)
    lines = "".join(f"{iso(start + 900 * n)},{it}\n" for n, it in enumerate(LOADS))
    if (reply := x.put(NAME, "profiles.csv", "time,load\n" + lines, 30))[0] != 200:
        raise Stuck(f"the forecast got {reply}")
    cycle, ended = x.try_gate(DEADLINE_S + 10)
    if not (ended and ended.HasField("schedule")):
        raise Stuck("the cycle was skipped")
    files, off = x.outputs(NAME, cycle), Counter()
    for it in rows(x.folder(NAME) / "outputs/violations.csv"):
        if it["kind"] == "unserved_p":
            off[int(unix(it["time"]) - start) // 900] += abs(float(it["excess"]))
    period, worst = off.most_common(1)[0]
    given = series(files, "generators", "p_mw")[period][:4].round()
    return worst < 105, (
        f"{sum(it >= 105 for it in off.values())} periods are 105 MW or more out of balance. Period {period}"
        f" is by {worst:.0f} MW, and its plants, whose least is [0 23 0 44], give {given}"
    )


main(check)
