#!/usr/bin/env python3
"""Gives a fleet of `national_fleet.py --secure` a market's plans, and prices for leaving them.

Each period is cleared by merit order, within the ramps, as if the grid had no limits.
The case's costs must be linear.
"""

import argparse
import csv
from pathlib import Path

import numpy as np
from national_fleet import loads_mw, planned_mw, table, write_rows

WITH_LOSSES = 1.02
# A plant asks this multiple of its cost for more, and pays back that one for less.
MARKUPS = (1.2, 0.8)


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("--pool", type=Path, required=True, help="the one that it was made from")
    args = parser.parse_args()
    case, plans = args.fleet / "transmission.m", planned_mw(args.pool)
    areas_mw = np.sum([plans[it.resolve().name] for it in (args.fleet / "summaries").iterdir()], 0)
    most, least = np.array(table(case, "gen"), dtype=float)[:, 8:10].T
    costs = np.array(table(case, "gencost"), dtype=float)[:, 5]
    units, profiles = read_rows(args.fleet / "units.csv"), read_rows(args.fleet / "profiles.csv")
    ramps, order = 0.9 * np.array([float(it["ramp_mw"]) for it in units]), np.argsort(costs)
    planned, own_mw = np.flatnonzero(most > 0), sum(loads_mw(case).values())
    low, high, rows = least, most, []
    for period, row in enumerate(profiles):
        demand = float(row["load"]) * own_mw + areas_mw[min(period, len(areas_mw) - 1)]
        spare, outputs = (high - low)[order], low.copy()
        left = WITH_LOSSES * demand - low.sum() - (spare.cumsum() - spare)
        outputs[order] += np.clip(left, 0, spare)
        low, high = np.maximum(least, outputs - ramps), np.minimum(most, outputs + ramps)
        shares = [f"{outputs[it] / most[it]:.5f}" for it in planned]
        rows.append(",".join([row["time"], row["load"], *shares]))
    names = [f"plan_{it + 1}" for it in planned]
    write_rows(args.fleet / "profiles.csv", ",".join(["time", "load", *names]), rows)
    bids = {
        it: f"{name},{MARKUPS[0] * costs[it]:.3f},{-MARKUPS[1] * costs[it]:.3f}"
        for it, name in zip(planned.tolist(), names, strict=True)
    }
    rows = [f"{at + 1},{it['ramp_mw']},{bids.get(at, ',,')}" for at, it in enumerate(units)]
    write_rows(args.fleet / "units.csv", "generator,ramp_mw,plan_profile,price_up,price_down", rows)


if __name__ == "__main__":
    main()
