"""docs/api.md: a party may read every schedule, "but not the transmission grid's inputs or outputs".

An operator and an area call `ReadSchedule`, and get names from contingencies.csv and rows of security.csv.
The ten congested branches don't count here, since docs/scheduler.md says that a schedule names them.
In the control, no outage comes near a rating.
"""

import re

from harness import CONTROL, calls, main, rows
from harness.api import Caller
from harness.screens import Exchange, contingencies, grid

NAME, RATING_MVA = "harbour-circuit-1", 161.75 if CONTROL else 61.75


def check():
    x = Exchange({
        "transmission.m": grid([80], [(1, 2, 55, RATING_MVA)] * 2),
        "contingencies.csv": contingencies({NAME: 1}),
    })  # fmt: skip
    loadings = [
        float(it["loading_mva"]) for it in rows(x.folder("scheduler") / "outputs/security.csv")
    ]
    figures = {"rateC": RATING_MVA} | (
        {"security.csv's loading": max(loadings)} if loadings else {}
    )
    x.issue("operator", "operator:op")
    seen = {}
    for who, keys in {"the operator": "operator", "its area": "t"}.items():
        payload = Caller(x, keys).call("ReadSchedule", calls.ReadScheduleRequest(cycle=1)).payload
        numbers = [float(it) for it in re.findall(rb"\d+\.\d+", payload)]
        found = [
            f"{what} {value:.2f}"
            for what, value in figures.items()
            if any(abs(it - value) < 0.01 for it in numbers)
        ]
        if found := [NAME] * (NAME.encode() in payload) + found:
            seen[who] = found
    return not seen, f"of the grid's inputs and outputs, ReadSchedule gives: {seen or 'none'}"


main(check)
