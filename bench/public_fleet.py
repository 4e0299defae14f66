#!/usr/bin/env python3
"""Writes a fleet of areas from public grids, each on its own days, for the main job's drill.

    pip install simbench -r tools/referee/requirements.txt
    bench/public_fleet.py FLEET --flexgate PROGRAM
    bench/cycles.py --fleet FLEET --flexgate PROGRAM

The program only adds the transmission grid. The referee's power flow decides what is feasible.
docs/figures/public-grids.md describes the fleet.
"""

import argparse
import math
import os
import shutil
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import _referee  # noqa: F401
import numpy as np
import public_grids as grids
from drills import Event, Flexgate, write_events
from flexreferee.area import read_area
from flexreferee.feasible import feasible_periods
from public_grids import DAY, Grid, Table

# How often each medium-voltage grid is drawn, and each of SimBench's three scenarios.
HOSTS = {"rural": 22, "semiurb": 22, "urban": 16, "comm": 16}
HOSTS |= {"oberrhein0": 8, "oberrhein1": 8, "cigre": 8}
SCENARIOS = [0.4, 0.35, 0.25]
MEDIAN_BUSES, BUSES_SPREAD, BUSES = 1500, 0.55, (200, 6000)
BANDS = [(1.015, 1.035), (1.02, 1.03), (1.01, 1.03)]
WITH_Q_OF_U, WITH_RINGS, IN_A_STORM = 0.15, 0.15, 0.8
AREAS_PER_OPERATOR = 10

START, FIRST_ROW = "2027-06-01T08:00:00Z", 32
STORMS, CYCLES = 3, 4
ROWS = DAY + 16
DAYS_TRIED, GRIDS_TRIED = 4, 20

# Workers inherit these, which take seconds to load.
_simbench: dict[tuple[str, int], tuple[Grid, Table]] = {}
_others: dict[str, Grid] = {}


@dataclass(frozen=True)
class Made:
    name: str
    host: str
    buses: int
    has_curves: bool
    has_rings: bool
    infeasible: int  # draws that were thrown away


def _load(source: tuple[str, int]) -> tuple[Grid, Table]:
    grid, profiles = grids.simbench_grid(*source)
    return grid, grids.year_of(profiles, every_profile=True).astype(np.float32)


def _draw(random: np.random.Generator, weights: list[float]) -> int:
    return int(random.choice(len(weights), p=np.array(weights) / sum(weights)))


def _is_among(share: float, number: int, offset: float) -> bool:
    """Picks evenly, so that a fleet of any size has that share."""
    return math.floor((number + 1) * share + offset) > math.floor(number * share + offset)


def _draw_grid(random: np.random.Generator) -> tuple[str, int, Grid, Table]:
    host, scenario = list(HOSTS)[_draw(random, list(HOSTS.values()))], _draw(random, SCENARIOS)
    if host in grids.SIMBENCH:
        return host, scenario, *_simbench[host, scenario]
    donor, year = _simbench[str(random.choice(["rural", "semiurb"])), scenario]
    return host, scenario, grids.with_streets(_others[host], donor, random), year


def _forecasts(year: Table, day: int) -> list[Table]:
    """That day's, and for each storm those of a week later, so that weekdays and seasons stay."""
    return [year[DAY * (day + 7 * it) + FIRST_ROW :][:ROWS] for it in range(1 + STORMS)]


def _is_feasible(folder: Path, forecasts: list[Table]) -> bool:
    for forecast in forecasts:
        grids.write_forecast(folder / "profiles.csv", forecast, START)
        if not feasible_periods(read_area(folder)).all():
            return False
    return True


def make_area(args: argparse.Namespace, scratch: Path, number: int) -> Made:
    """But for its operator, an area depends only on the seed and its number."""
    name, random = f"a{number + 1:03}", np.random.default_rng([args.seed, 1, number])
    has_curves = _is_among(WITH_Q_OF_U, number, np.random.default_rng(args.seed).random())
    has_rings = bool(random.random() < WITH_RINGS)
    size = int(np.clip(MEDIAN_BUSES * random.lognormal(0, BUSES_SPREAD), *BUSES))
    shares = [1 / (1 + it) for it in range(math.ceil(args.areas / AREAS_PER_OPERATOR))]
    operator = f"op{1 + _draw(np.random.default_rng([args.seed, 2, number]), shares):02}"
    folder = scratch / "areas" / name
    folder.mkdir(parents=True)
    for tried in range(GRIDS_TRIED):
        host, scenario, grid, year = _draw_grid(random)
        grid = grids.with_closed_rings(grid, random) if has_rings else grid
        node, root = grids.nodes(grid, size, random)
        (folder / "network.m").write_text(grids.case(grid, node, root))
        rows = grids.devices(grid, node, "qu" if has_curves else "unity", every_profile=True)
        grids.write_devices(folder / "devices.csv", rows)
        year = year[
            sorted({row.get(it) for row in rows for it in grids.PROFILES} - {None}, key=str)
        ]
        band, price = BANDS[random.integers(len(BANDS))], int(random.integers(20, 80))
        settings = grids.settings(name, operator, band, price)
        (folder / "area.toml").write_text(settings)
        for again, day in enumerate(random.integers(364 - 7 * STORMS, size=DAYS_TRIED)):
            if not _is_feasible(folder, forecasts := _forecasts(year, day)):
                continue
            files = [scratch / "weather" / f"{name}-{1 + it}.csv" for it in range(STORMS)]
            for file, forecast in zip([folder / "profiles.csv", *files], forecasts, strict=True):
                grids.write_forecast(file, forecast, START)
            buses = read_area(folder).network.size
            kind = f"{host}-{scenario}, {buses} buses, day {day + 1} of 2016"
            kind += ", Q(U)" * has_curves + ", rings" * has_rings
            (folder / "area.toml").write_text(f"# {kind}\n{settings}")
            return Made(name, host, buses, has_curves, has_rings, DAYS_TRIED * tried + again)
    raise SystemExit(f"found no feasible grid and day for {name}")


def add_storms(args: argparse.Namespace, scratch: Path, names: list[str]) -> None:
    random, events = np.random.default_rng([args.seed, 3]), list[Event]()
    (args.out / "weather").mkdir(exist_ok=True)
    for storm in range(1, 1 + STORMS):
        events += [["0", "wait", "", "results"]] * (storm > 1)
        for name in random.choice(names, math.ceil(IN_A_STORM * len(names)), replace=False):
            file = f"weather/{name}-{storm}.csv"
            shutil.move(scratch / file, args.out / file)
            events.append(["0", "weather", str(name), file])
        events.append(["0", "gate", "", "ready"])
    write_events(args.out, events + [["0", "gate", "", "ready"]] * (CYCLES - STORMS))


def describe(areas: list[Made]) -> str:
    sizes = np.percentile([it.buses for it in areas], [0, 50, 100])
    return (
        f"{len(areas)} areas of {sizes[0]:.0f} to {sizes[2]:.0f} buses, {sizes[1]:.0f} at the "
        f"median: {sum(it.has_curves for it in areas)} with Q(U), "
        f"{sum(it.has_rings for it in areas)} with closed rings.\n"
        f"Grids: {dict(Counter(it.host for it in areas).most_common())}\n"
        f"{sum(it.infeasible for it in areas)} draws were not shown feasible, and were replaced."
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("out", type=Path, help="a new folder")
    add("--flexgate", type=Path, help="the program; if none, it is built")
    add("--areas", type=int, default=380)
    add("--seed", type=int, default=1)
    add("--transmission", type=Path, help="a MATPOWER case, in place of a generated grid")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    args = parser.parse_args()
    if args.out.exists() or args.areas < 1:
        parser.error("it needs a new folder, and at least one area")
    program, sources = Flexgate(args.flexgate).program, list(product(grids.SIMBENCH, range(3)))
    with ProcessPoolExecutor(min(args.jobs, len(sources))) as pool:
        _simbench.update(zip(sources, pool.map(_load, sources), strict=True))
    _others.update(grids.medium_voltage_grids())
    with tempfile.TemporaryDirectory() as temporary:
        scratch = Path(temporary)
        (scratch / "weather").mkdir()
        with ProcessPoolExecutor(args.jobs, get_context("fork")) as pool:
            areas = list(pool.map(partial(make_area, args, scratch), range(args.areas)))
        flags = [f"--out={args.out}", f"--seed={args.seed}", f"--cycles={ROWS - DAY}"]
        flags += [f"--transmission={args.transmission}"] if args.transmission else []
        folders = [scratch / "areas" / it.name for it in areas]
        command = [program, "generate", *flags, "--around", *folders]
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
        add_storms(args, scratch, [it.name for it in areas])
    (args.out / "CREDIT").write_text(grids.CREDIT)
    print(describe(areas))


if __name__ == "__main__":
    main()
