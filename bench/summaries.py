#!/usr/bin/env python3
"""Measures how much of each area's true flexibility its summary keeps, and whether it is safe.

It needs the outside referee, whose Ipopt model gives the true regions, and in each area's folder
the reference.json that `referee reference` writes. Every figure is for the worst period.
"""

import argparse
import dataclasses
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
from drills import Flexgate

PERIOD_HOURS = 0.25
# The share of its room that energy_use may fill in a battery or charger.
FILL_SHARE = 0.9
SLICES = [1 / 32, 1 / 16, 3 / 32, 1 / 8, 3 / 16, 1 / 4, 1 / 2]
SLICE_DIRECTIONS = 32


def referee_module(referee: Path, name: str) -> Any:  # noqa: ANN401
    sys.path.insert(0, str(referee))
    return importlib.import_module(f"flexreferee.{name}")


def verdict(args: argparse.Namespace, area: Path, *command: str) -> dict[str, str]:
    """The name=value pairs on the last line of a referee's command."""
    words = [sys.executable, args.referee / "referee", *command, area, "--flexgate", args.flexgate]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    if done.returncode > 1:
        raise RuntimeError(f"{area}: {done.stdout}{done.stderr}")
    pairs = dict(pair.split("=") for pair in done.stdout.splitlines()[-1].split())
    return pairs | {"passed": str(done.returncode == 0)}


def with_store_limits(area: Any, share: float) -> Any:  # noqa: ANN401
    """The area with each store held to a share of its headroom around its plan."""
    devices = area.devices
    plan = devices.plan[:96]
    energy, (least, most) = devices.energy(plan), devices.energy_range()
    stock = np.minimum.accumulate((energy - least)[::-1])[::-1].clip(0)
    room = np.minimum.accumulate((most - energy)[::-1])[::-1].clip(0)
    efficiency, is_store = devices.efficiency, devices.is_battery | devices.is_charger
    drained = (devices.drain(plan) + share * stock) / PERIOD_HOURS
    high = np.where(drained > 0, drained * efficiency, drained / efficiency)
    slope = PERIOD_HOURS * np.where(plan > 0, 1 / efficiency, efficiency)
    low = plan - share * FILL_SHARE * room / slope
    p_min, p_max = devices.p_min[:96], devices.p_max[:96]
    narrowed = dataclasses.replace(
        devices,
        p_min=np.where(is_store, np.maximum(p_min, low), p_min),
        p_max=np.where(is_store, np.minimum(p_max, high), p_max),
    )
    return dataclasses.replace(area, devices=narrowed)


def slice_kept(referee: Path, area: Any, summary: Any, period: int, share: float) -> float:  # noqa: ANN401
    """The slice's area over the hull of the AC optima that have the same store limits."""
    region, polytope = referee_module(referee, "region"), referee_module(referee, "polytope")
    optima = region.Region(with_store_limits(area, share), period, area.band)
    true = shapely.MultiPoint(optima.sweep(region.compass(SLICE_DIRECTIONS))).convex_hull
    # The first link weighs each period's energy_use by the share of the stock that it takes.
    first_link = sum(len(each.facets) for each in summary.periods)
    use = share / summary.rows[first_link, summary.offsets[period] + 2]
    facets = summary.periods[period].facets
    sides = facets[facets[:, :2].any(axis=1)]
    kept = polytope.Polytope("a slice", sides[:, :2], sides[:, -1] - use * sides[:, 2]).shadow(0)
    return float(kept.intersection(true).area / true.area)


def with_real_stores(args: argparse.Namespace, folder: Path) -> dict[str, str]:
    with tempfile.TemporaryDirectory() as out:
        command = [args.flexgate, "summarize", folder, "--out", out]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        summary = referee_module(args.referee, "summary").read_summary(Path(out, "summary.json"))
    whole = referee_module(args.referee, "polytope").Polytope("it", summary.rows, summary.limits)
    regions = json.loads((folder / "reference.json").read_text())["periods"]
    reach = min(
        whole.shadow(summary.offsets[region["period"]])
        .intersection(shapely.Polygon(region["boundary"]))
        .area
        / region["convex_area_mva2"]
        for region in regions
    )
    figures = {"reach": f"{reach:.4f}"}
    if args.slices:
        area = referee_module(args.referee, "area").read_area(folder)
        for share in SLICES:
            kept = (slice_kept(args.referee, area, summary, at, share) for at in args.slices)
            figures[f"slice_{share:.3f}"] = f"{min(kept):.4f}"
    return figures


def measure(args: argparse.Namespace, area: Path) -> str:
    coverage, energy = verdict(args, area, "coverage"), verdict(args, area, "energy")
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
        runs = [verdict(args, area, "safety", *flags) for flags in ([], ["--ample-energy"])]
        figures["safe"] = str(all(run["passed"] == "True" for run in runs))
    return " ".join([area.name, *(f"{name}={value}" for name, value in figures.items())])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("areas", type=Path, nargs="+", help="folders, each with a reference.json")
    parser.add_argument("--referee", type=Path, required=True, help="the referee's folder")
    parser.add_argument("--flexgate", type=Path, help="the program; if none, it is built")
    parser.add_argument("--slices", type=int, nargs="*", default=[], help="periods to slice")
    parser.add_argument("--safety", action="store_true", help="also run the referee's safety")
    parser.add_argument("--jobs", type=int, default=4, help="areas measured at once")
    args = parser.parse_args()
    args.flexgate = Flexgate(args.flexgate).program
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(partial(measure, args), args.areas):
            print(line, flush=True)


if __name__ == "__main__":
    main()
