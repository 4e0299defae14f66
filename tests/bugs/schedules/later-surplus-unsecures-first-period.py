"""docs/scheduler.md: the scheduler moves generators and areas "so that every branch stays within `rateC` after each
contingency". Nothing links the two periods here: no ramps, and no stored energy.

The first period is an ordinary one, which can be secured. In the second the areas export more than the grid can take.
With --control the second is like the first. --room: on another grid, the first period must keep its room for misses too.
"""

import sys

import numpy as np
from harness.aftermath import Grid
from harness.played import Played, bus, grid, line, plant
from harness.script import CONTROL, main, say
from harness.secure_exchange import case_text, state

ROOM = "--room" in sys.argv
SEED = next((int(it[7:]) for it in sys.argv if it.startswith("--seed=")), 14 if ROOM else 23)
AREAS, N = "abc", 6


def check():
    r, x = np.random.default_rng(SEED), Played(periods=2, threads=1)
    ends = [(i, i % N + 1) for i in range(1, N + 1)] + [(1, 4), (2, 5)][: r.integers(0, 3)]
    buses = [bus(1, kind=3), *(bus(i, r.uniform(0, 20), r.uniform(0, 10)) for i in range(2, N + 1))]
    plants = [plant(1, 900, 10), plant(int(r.integers(2, N + 1)), 900)]
    lines = [line(a, b, r.uniform(0.02, 0.1), round(r.uniform(60, 140))) for a, b in ends]
    case, at = grid(buses, plants, lines, [20, 45]), {a: int(r.integers(2, N + 1)) for a in AREAS}
    r.random()
    for a in AREAS:
        x.add(a, (30, 0), price=60, errors=(0.1, 0.1))
    x.begin(
        {
            "transmission.m": case_text(case),
            "interfaces.csv": "area,bus\n" + "".join(f"{a},{b}\n" for a, b in at.items()),
            "contingencies.csv": "contingency,element,row\n*,branch,*\n",
        }
    )
    misses = {}
    for a in AREAS:
        loads = float(r.choice([0, 1, 3]))
        misses[a] = miss = (*(loads + float(r.choice([0, 2, 6, 15])) for _ in range(4)), loads)
        p, q = r.uniform(20, 70), r.uniform(-30, 30)
        first = dict(plan=(p, q), box=(p - 40, p + 40, q - 15, q + 15), miss=miss)
        x.submit(
            a, [first, first if CONTROL else dict(plan=(-40, 0), box=(-45, -35, -5, 5), miss=miss)]
        )
    files = x.schedule()
    say("alarms:", files["alarms"])
    (voltages, outputs), own = state(files), Grid(case)

    def worst(p, q):
        added = np.zeros(N, complex)
        for a, it in misses.items():
            added[at[a] - 1] -= complex(p * it[p > 0], q * (it[2 + (q > 0)] - it[4]))
        flows = (
            own.after(voltages[0], outputs[0], branches=[n], added=added) for n in range(len(ends))
        )
        return max((it[1] / own.rate_a).max() for it in flows if it)

    erring = max(worst(p, q) for p in (-1, 1) for q in (-1, 1))
    return (erring if ROOM else worst(0, 0)) < 1.001, (
        f"in the first period a trip loads a line to {worst(0, 0):.1%}, and to {erring:.1%} within the stated misses"
    )


main(check)
