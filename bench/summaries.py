#!/usr/bin/env python3
"""Measures how much of each area's true flexibility its summary keeps, and whether it is safe.

It uses tools/referee, whose Ipopt model gives the true regions. Each area's folder needs the
reference.json that `referee reference` writes. Every figure is for the worst period.
"""

import argparse
import importlib
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import shapely
from drills import REFEREE, Flexgate, referee
from scipy import optimize, sparse

# A day's prices for each MWh, cheap at night and at noon, and the price of leaving the plan.
PRICES = np.interp(np.arange(96) / 4, [0, 4, 8, 13, 19, 24], [50, 30, 100, 20, 150, 50])
MOVE_PRICE = 10.0


def referee_module(name: str) -> Any:  # noqa: ANN401
    sys.path.insert(0, str(REFEREE))
    return importlib.import_module(f"flexreferee.{name}")


def central_cost(area: Any, plan: Any) -> float:  # noqa: ANN401
    """The least cost of a day by one AC optimisation that sees the network and every device."""
    model, storage = referee_module("model"), referee_module("storage")
    casadi, program, day = importlib.import_module("casadi"), model.Program(), range(len(plan))
    base = area.network.base_mva
    exchanges = [program.variable(np.zeros(2), -np.inf, np.inf) for _ in day]
    moves = program.variable(np.zeros(len(plan)), 0.0, np.inf)
    for voltage in area.band:
        snapshots = [model.add_snapshot(program, area, period, voltage) for period in day]
        for snapshot, exchange in zip(snapshots, exchanges, strict=True):
            program.constraints.add(snapshot.exchange - exchange, 0.0, 0.0)
        storage._add_energy(program, area.devices, day, [each.p for each in snapshots], False)
    change = base * casadi.vertcat(*(exchange[0] for exchange in exchanges)) - plan
    program.constraints.add(casadi.vertcat(moves - change, moves + change), 0.0, np.inf)
    solver = program.solver(casadi.dot(PRICES, change) + MOVE_PRICE * casadi.sum1(moves))
    cost = float(solver(x0=program.start, **program.bounds())["f"])
    return cost if solver.stats()["success"] else float("nan")


def summary_cost(summary: Any, plan: Any) -> float:  # noqa: ANN401
    """The least cost of a day within the summary."""
    count = len(plan)
    picks = sparse.eye_array(summary.rows.shape[1], format="csr")[summary.offsets]
    moves = -sparse.eye_array(count)
    rows = sparse.block_array([[summary.rows, None], [picks, moves], [-picks, moves]])
    costs = np.concatenate([picks.T @ PRICES, np.full(count, MOVE_PRICE)])
    limits = np.concatenate([summary.limits, plan, -plan])
    return float(optimize.linprog(costs, rows, limits, bounds=(None, None)).fun - PRICES @ plan)


def with_real_stores(args: argparse.Namespace, folder: Path) -> dict[str, str]:
    with tempfile.TemporaryDirectory() as out:
        command = [args.flexgate, "summarize", folder, "--out", out]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        summary = referee_module("summary").read_summary(Path(out, "summary.json"))
        periods = json.loads(Path(out, "summary.json").read_text())["periods"]
    whole = referee_module("polytope").Polytope("it", summary.rows, summary.limits)
    regions = json.loads((folder / "reference.json").read_text())["periods"]
    reach = min(
        whole.shadow(summary.offsets[region["period"]])
        .intersection(shapely.Polygon(region["boundary"]))
        .area
        / region["convex_area_mva2"]
        for region in regions
    )
    figures = {"reach": f"{reach:.4f}"}
    area = referee_module("area").read_area(folder)
    if args.savings:
        plan = np.array([period["plan"][0] for period in periods])
        kept = summary_cost(summary, plan) / central_cost(area, plan)
        figures["savings"] = f"{kept:.4f}"
    return figures


def measure(args: argparse.Namespace, area: Path) -> str:
    judged = (area, f"--flexgate={args.flexgate}")
    coverage, energy = referee("coverage", *judged), referee("energy", *judged)
    figures = {
        "coverage": coverage["of_convex"],
        "error": coverage["error_over_diameter"],
        "honest": str(
            coverage["outer_holds"] == coverage["error_honest"] == energy["passed"] == "True"
        ),
        "energy_kept": energy["energy_kept"],
        "of_ceiling": energy["of_ceiling"],
    } | with_real_stores(args, area)
    if args.safety:
        runs = [referee("safety", *judged, *flags) for flags in ([], ["--ample-energy"])]
        figures["safe"] = str(all(run["passed"] == "True" for run in runs))
    return " ".join([area.name, *(f"{name}={value}" for name, value in figures.items())])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("areas", type=Path, nargs="+", help="folders, each with a reference.json")
    parser.add_argument("--flexgate", type=Path, help="the program; if none, it is built")
    parser.add_argument("--savings", action="store_true", help="trade a day against fixed prices")
    parser.add_argument("--safety", action="store_true", help="also run the referee's safety")
    parser.add_argument("--jobs", type=int, default=4, help="areas measured at once")
    args = parser.parse_args()
    args.flexgate = Flexgate(args.flexgate).program.resolve()
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(partial(measure, args), args.areas):
            print(line, flush=True)


if __name__ == "__main__":
    main()
