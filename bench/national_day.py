#!/usr/bin/env python3
"""Builds a national exchange's day, as it is really run, for `national_host.py`.

The same options give the same files, so each machine can build its own. Each of --cycles is `calm`
or `storm`, whose gate waits for every full summary, or `clock`, which is a storm whose gate the
schedulers close. Those come last. docs/internals/national.md has the recipe.
"""

import argparse
import itertools
import json
import random
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from many_machines import (
    LOAD_CHANGES,
    POOL,
    STORMS,
    areas_of,
    name_operators,
    read_rows,
    swap_in,
    write_hosts,
    write_scaled,
)
from national_fleet import write_grid, write_rows
from spread_pool import pooled

PLAN = "plan.json"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("out", type=Path, help="a new folder")
    add("--flexgate", type=Path, default=Path("target/release/flexgate"))
    add("--areas", type=int, default=3800)
    add("--buses", default="500-3000")
    add("--seed", type=int, default=1)
    add("--operators", type=int, default=900, help="the first runs a third of the areas")
    add("--case", type=Path, help="a MATPOWER case, which gets a market and every branch's outage")
    add("--scale", type=float, default=4, help="of the case's powers")
    add("--public", type=Path, help="a fleet of public_fleet.py, for a tenth of the areas")
    add("--cycles", nargs="+", choices=["calm", "storm", "clock"], required=True)
    add("--storm-s", type=float, default=20, help="from a cycle's opening to its storm")
    add("--gate-s", type=int, default=65, help="from a cycle's opening to a gate by the clock")
    add("--switches", type=int, default=20, help="ties that switch with each storm")
    add("--replicas", nargs="+", required=True, metavar="HOST")
    add("--schedulers", nargs=2, required=True, metavar="HOST")
    add("--edges", nargs="+", required=True, metavar="HOST", help="run the lone areas")
    add("--pool", nargs="+", default=[], metavar="HOST", help="run the first operator's areas")
    parser.set_defaults(secure=True, angles=None, by_size=False, standby=None)
    return parser.parse_args()


def generate(args: argparse.Namespace) -> None:
    options = [f"--{name}={getattr(args, name)}" for name in ("out", "areas", "buses", "seed")]
    options += ["--drill=day", f"--cycles={len(args.cycles) + 1}"]
    if args.case:
        given, args.case = args.case, args.out.with_suffix(".m")
        write_scaled(given, args.scale, args.case)
        options += [f"--transmission={args.case}", "--market", "--secure"]
    subprocess.run([args.flexgate, "generate", *options], check=True)
    (args.out / "events.csv").rename(args.out / STORMS)
    # `flexgate spread` only runs the processes.
    write_rows(args.out / "events.csv", "at_s,event,target,value", [])


def rewrite(path: Path, rows: list[dict[str, str]], header: str) -> None:
    write_rows(path, header, [",".join(it.values()) for it in rows])


def write_market(args: argparse.Namespace, swapped: list[str]) -> None:
    """Each cycle gets a forecast of the grid's own load. Orders were made for generated areas."""
    kept = {name: (args.out / name).read_text() for name in ("units.csv", "contingencies.csv")}
    write_grid(args)
    for name, text in kept.items():
        (args.out / name).write_text(text)
    for file in args.out.glob("**/orders.csv"):
        header = file.read_text().partition("\n")[0]
        rewrite(file, [it for it in read_rows(file) if it["area"] not in swapped], header)
    day = read_rows(args.out / "profiles.csv")
    for cycle, change in zip(range(1, len(args.cycles) + 1), itertools.cycle(LOAD_CHANGES)):
        rows = [it | {"load": f"{float(it['load']) * (1 + change):.4f}"} for it in day]
        rewrite(args.out / "deliveries" / str(cycle) / "profiles.csv", rows, ",".join(day[0]))


def switchable(out: Path) -> dict[str, list[str]]:
    """Each tie's feeder and neighbour, if one machine's control system has both."""
    hosts = {it["process"]: it["host"] for it in read_rows(out / "hosts.csv")}
    ends: dict[str, list[str]] = {}
    for row in sorted(read_rows(out / "ties.csv"), key=lambda it: it["closed"], reverse=True):
        ends.setdefault(row["tie"], []).append(row["area"])
    return {tie: it for tie, it in sorted(ends.items()) if hosts[it[0]] == hosts[it[1]] != POOL}


def storms(out: Path) -> Iterator[dict[str, str]]:
    """As many areas as a generated storm has, the whole pool among them, with their forecasts."""
    rows = read_rows(out / STORMS)
    files = defaultdict(list)
    for row in filter(lambda it: it["event"] == "weather", rows):
        files[row["target"]].append(row["value"])
    forecasts = {area: itertools.cycle(own) for area, own in files.items()}
    pool = [it for it in pooled(out) if it in files]
    for is_storm, storm in itertools.groupby(rows, lambda it: it["event"] == "weather"):
        if is_storm:
            drawn = [it["target"] for it in storm]
            areas = list(dict.fromkeys(pool + drawn))[: len(drawn)]
            yield {area: next(forecasts[area]) for area in areas}


def write_plan(args: argparse.Namespace) -> None:
    weathers = storms(args.out)
    ties, draw, cycles = switchable(args.out), random.Random(args.seed), []
    for kind in args.cycles:
        switched = draw.sample(list(ties), min(args.switches, len(ties)) * (kind != "calm"))
        for tie in switched:
            ties[tie].reverse()
        feeders = {tie: ties[tie][0] for tie in switched}
        weather = {} if kind == "calm" else next(weathers)
        cycles.append({"kind": kind, "weather": weather, "feeders": feeders})
    plan = {name: getattr(args, name) for name in ("storm_s", "gate_s", "pool")}
    (args.out / PLAN).write_text(json.dumps(plan | {"cycles": cycles}))


def main() -> None:
    args = arguments()
    generate(args)
    swapped = swap_in(args.public, args.out) if args.public else []
    areas = areas_of(args.out)
    name_operators(areas, args.operators)
    if args.case:
        write_market(args, swapped)
    write_hosts(args, areas)
    write_plan(args)


if __name__ == "__main__":
    main()
