"""From 500 buses, a contingency that was given up during an outage stays given up once the outage is over.

Four plants supply 700 MW. While the second is out, the rest can't make up the loss of the largest. It then
comes back, and its row is taken out of outages.csv. The control never lists it. With --small, the grid has 490 buses.
"""

import sys

from harness import CONTROL, main, say
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

HUBS, BUSES = 5, 490 if "--small" in sys.argv else 505
PLANTS = [(420, 14), (360, 67), (260, 12), (140, 16)]
line = lambda a, b, mva: [a, b, 0.001, 0.01, 0, mva, 0, 0, 0, 0, 1]
CASE = {
    "baseMVA": 100,
    "bus": [
        [n + 1, 1 if n else 3, 700 / BUSES, 140 / BUSES, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95]
        for n in range(BUSES)
    ],
    "gen": [[n + 1, 0, 0, mw / 2, -mw / 2, 1, 100, 1, mw, 0] for n, (mw, _) in enumerate(PLANTS)],
    "gencost": [[2, 0, 0, 3, 0.002, price, 0] for _, price in PLANTS],
    "branch": [line(n + 1, (n + 1) % HUBS + 1, 800) for n in range(HUBS)]
    + [line(n % HUBS + 1, n + 1, 50) for n in range(HUBS, BUSES)],
}
OUTAGES = "element,row,from,until\n"


def check():
    x, grid, short = Exchange(), Grid(CASE), []
    x.begin({"transmission.m": case_text(CASE), "outages.csv": OUTAGES + ("" if CONTROL else "generator,2,,\n"),
             "contingencies.csv": "contingency,element,row\n*,generator,*\n"})  # fmt: skip
    for cycle in range(1, 13):
        if cycle == 3:
            x.give("outages.csv", OUTAGES)
        files = x.schedule()
        if cycle < 3:
            continue
        voltages, outputs = (it[0] for it in state(files))
        past = max(
            (grid.after(voltages, outputs, [], [row])[2] - grid.gen[:, 8]).max()
            for row in range(len(PLANTS))
        )
        say(
            f"cycle {cycle}: {files['ending']}, first period's MW {outputs.real.round()}, past Pmax after a trip {past:.1f}",
            files["alarms"],
        )
        if past > 0.1:
            short.append(past)
    return not short, (
        f"with nothing out, {len(short)} of 10 cycles leave their first period insecure, by up to {max(short, default=0):.0f} MW"
    )


main(check)
