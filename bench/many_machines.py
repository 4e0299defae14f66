#!/usr/bin/env python3
"""Builds a fleet and its hosts file, `OUT/hosts.csv`, for `flexgate spread`.

The same options give the same files, so each machine can build its own. Storms come on a fixed
clock, since machines share only a start time. Each of --gates is one cycle: `ready` is a storm
whose gate waits for every area, a number is one whose gate closes so many seconds later, and
`calm` is a gate that follows the last at once and waits for every area.
"""

import argparse
import csv
import itertools
import re
import shutil
import subprocess
from pathlib import Path

from national_fleet import table, write_grid, write_rows

MOST_CYCLES = 8
# What `generate` wrote as events.csv and profiles.csv.
STORMS, SHAPE = "storms.csv", "shape.csv"
POWER_COLUMNS = {"bus": (2, 3, 4, 5), "gen": (1, 2, 3, 4, 6, 8, 9), "branch": (5, 6, 7)}
REPLICA_PORT = 7000
# The host of the areas that a pool runs.
POOL = "pool"
FIRST_STANDBY_PORT = 8000
# The peak load with the areas', over a given case's.
PEAK = 0.9
# How far each storm moves the transmission grid's own load.
LOAD_CHANGES = (0.01, -0.005, 0.005, -0.01)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("out", type=Path, help="if it exists, its areas and weather are kept")
    parser.add_argument("--flexgate", type=Path, default=Path("target/release/flexgate"))
    parser.add_argument("--areas", type=int, default=3800)
    parser.add_argument("--buses", default="500-3000")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--operators", type=int, help="the first runs a third of the areas. Default: generate's"
    )
    parser.add_argument(
        "--case", type=Path, help="a MATPOWER case, which gets ramps and every branch's outage"
    )
    parser.add_argument(
        "--scale",
        type=float,
        default=4,
        help="of the case's powers: 3,800 areas swing by 90 GW a day",
    )
    parser.add_argument(
        "--public", type=Path, help="a fleet of public_fleet.py, for a tenth of the areas"
    )
    parser.add_argument("--gates", nargs="+", default=["ready", "ready", "calm"])
    parser.add_argument("--apart", type=float, default=100, help="seconds between storms")
    parser.add_argument("--replicas", nargs="+", required=True, metavar="HOST")
    parser.add_argument("--schedulers", nargs=2, required=True, metavar="HOST")
    parser.add_argument("--edges", nargs="+", required=True, metavar="HOST", help="run the areas")
    placing = parser.add_mutually_exclusive_group()
    placing.add_argument(
        "--by-size", action="store_true", help="by default, each edge gets a stretch of neighbours"
    )
    placing.add_argument("--standby", metavar="HOST", help="stands by for the first of --edges")
    placing.add_argument(
        "--pool", action="store_true", help="leaves the first third to spread_pool.py"
    )
    parser.set_defaults(secure=True, angles=None)
    return parser.parse_args()


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def write_scaled(case: Path, factor: float, path: Path) -> None:
    """The same network per unit. Its costs must be linear."""
    text = re.sub(
        r"(?<=mpc.baseMVA = )[\d.]+", lambda it: str(factor * float(it[0])), case.read_text()
    )
    for name, columns in POWER_COLUMNS.items():
        rows = table(case, name)
        for row, column in itertools.product(rows, columns):
            row[column] = f"{factor * float(row[column]):.10g}"
        body = "".join(" ".join(row) + ";\n" for row in rows)
        text = re.sub(rf"(?s)(mpc\.{name}\s*=\s*\[).*?\]", rf"\1\n{body}]", text)
    path.write_text(text)


def name_operators(areas: list[Path], operators: int) -> None:
    third = len(areas) // 3
    for index, area in enumerate(areas):
        number = max(1, 2 + (index - third) * (operators - 1) // (len(areas) - third))
        settings = (area / "area.toml").read_text()
        settings = re.sub(r"(?m)^operator = .*", f'operator = "op{number:03}"', settings)
        (area / "area.toml").write_text(settings)


def write_load(path: Path, shape: list[dict[str, str]], factor: float) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    write_rows(
        path, "time,load", [f"{it['time']},{factor * float(it['load']):.4f}" for it in shape]
    )


def write_events(args: argparse.Namespace, shape: list[dict[str, str]], peak: float) -> None:
    """Takes the storms of a generated day. With each, a given case gets a new forecast too."""
    day = itertools.groupby(read_rows(args.out / STORMS), lambda it: it["event"])
    storms = [list(rows) for event, rows in day if event == "weather"]
    rows, at, count = [], 0.0, 0
    for gate in args.gates:
        if gate != "calm":
            at, forecast = count * args.apart, f"deliveries/{count + 1}/profiles.csv"
            change = LOAD_CHANGES[count % len(LOAD_CHANGES)]
            write_load(args.out / forecast, shape, peak * (1 + change))
            rows += [f"{at},weather,{it['target']},{it['value']}" for it in storms[count]]
            rows += [f"{at},deliver,*,{forecast}"] if args.case else []
            count += 1
        is_fixed = gate not in ("ready", "calm")
        at += float(gate) if is_fixed else 0
        rows.append(f"{at},gate,,{'' if is_fixed else 'ready'}")
    write_rows(args.out / "events.csv", "at_s,event,target,value", rows)


def write_hosts(args: argparse.Namespace, areas: list[Path]) -> None:
    rows = [f"registry-{n},{host},{REPLICA_PORT}" for n, host in enumerate(args.replicas, 1)]
    rows += [f"scheduler-{n},{host}," for n, host in enumerate(args.schedulers, 1)]
    rows += [f"areas,{host}," for host in args.edges]
    pooled = len(areas) // 3 if args.pool else 0
    rows += [f"{area.name},{POOL}," for area in areas[:pooled]]
    areas = areas[pooled:]
    for index, area in enumerate([] if args.by_size else areas):
        edge = index * len(args.edges) // len(areas)
        rows.append(f"{area.name},{args.edges[edge]},")
        if args.standby and edge == 0:
            rows.append(f"{area.name}@2,{args.standby},{FIRST_STANDBY_PORT + index}")
    write_rows(args.out / "hosts.csv", "process,host,port", rows)


def areas_of(fleet: Path) -> list[Path]:
    return sorted((fleet / "areas").iterdir(), key=lambda it: (len(it.name), it.name))


def swap_in(public: Path, out: Path) -> list[str]:
    """Replaces a tenth of the areas, spread evenly over those with no tie, and their storms."""
    tied = {it["area"] for it in read_rows(out / "ties.csv")}
    areas = areas_of(out)
    free = [it for it in areas if it.name not in tied]
    donors = sorted((public / "areas").iterdir())[: len(areas) // 10]
    forecasts = {}
    for index, donor in enumerate(donors):
        area = free[index * len(free) // len(donors)]
        shutil.rmtree(area)
        settings = shutil.copytree(donor, area) / "area.toml"
        settings.write_text(re.sub(r"(?m)^id = .*", f'id = "{area.name}"', settings.read_text()))
        # Its own first day comes last, so that every storm changes something.
        days = [*sorted(public.glob(f"weather/{donor.name}-*.csv")), donor / "profiles.csv"]
        forecasts[area.name] = itertools.cycle(days)
    for row in read_rows(out / STORMS):
        if row["event"] == "weather" and row["target"] in forecasts:
            shutil.copy(next(forecasts[row["target"]]), out / row["value"])
    return list(forecasts)


def generate(args: argparse.Namespace) -> None:
    options = [f"--{name}={getattr(args, name)}" for name in ("out", "areas", "buses", "seed")]
    options += ["--drill=day", f"--cycles={MOST_CYCLES}"]
    options += [f"--transmission={args.case}"] if args.case else []
    subprocess.run([args.flexgate, "generate", *options], check=True)
    (args.out / "events.csv").rename(args.out / STORMS)
    (args.out / "profiles.csv").rename(args.out / SHAPE)
    if args.public:
        swap_in(args.public, args.out)


def main() -> None:
    args = arguments()
    if args.case:
        given, args.case = args.case, args.out.with_suffix(".m")
        write_scaled(given, args.scale, args.case)
    if not args.out.exists():
        generate(args)
    areas = areas_of(args.out)
    if args.operators:
        name_operators(areas, args.operators)
    if args.case:
        write_grid(args)
    shape, peak = read_rows(args.out / SHAPE), PEAK if args.case else 1.0
    write_load(args.out / "profiles.csv", shape, peak)
    write_events(args, shape, peak)
    write_hosts(args, areas)


if __name__ == "__main__":
    main()
