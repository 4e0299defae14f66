#!/usr/bin/env python3
"""Compares a schedule's redispatch from a market's plans with Ipopt's, on the full AC equations.

Ipopt gets the areas' setpoints as they were scheduled, and finds the generators' cheapest moves.
Needs `pip install casadi numpy`.
"""

import json
import subprocess
import tempfile
import tomllib
from pathlib import Path

import casadi as ca
import numpy as np
from central import HOURS, PERIODS, Case, Program, read_rows
from drills import Flexgate, arguments, write_events


def compare(flexgate: Flexgate, fleet: Path, out: Path) -> str:
    write_events(fleet, [["0", "gate", "", "ready"]])
    flexgate.drill(fleet, out, "--replicas=1", "--export")
    final = json.loads((out / "final.json").read_text())["schedules"][0]["areas"]
    case, files = Case(fleet / "transmission.m"), out / "schedules/1"
    ranges, exchanges = case.bus[:, [12, 11]], []
    for row in read_rows(fleet / "interfaces.csv"):
        settings = tomllib.loads((fleet / "areas" / row["area"] / "area.toml").read_text())
        bus = case.index[int(row["bus"])]
        ranges[bus] = np.clip(ranges[bus], *settings["supply_voltage_pu"])
        exchanges.append(ca.DM(np.array(final[row["area"]]["setpoints"])[:, :2].T))
    program = Program()
    program.add_grid(fleet, ranges, exchanges)
    least = program.solve().cost

    moves = read_rows(files / "moves.csv")
    cost = sum(float(row["cost"]) for row in moves)
    # Generators with no plan keep their own costs, which count only in the difference.
    planned, terms = {row["generator"] for row in moves}, case.table("gencost")[:, 4:]
    others = [row for row in read_rows(files / "generators.csv") if row["generator"] not in planned]
    fuel = sum(np.polyval(terms[int(it["generator"]) - 1], float(it["p_mw"])) for it in others)
    more = cost + HOURS * fuel - least
    mwh = HOURS * sum(abs(float(row["move_mw"])) for row in moves)
    overloads = len(read_rows(files / "plan_overloads.csv"))
    return (
        f"{len(moves) // PERIODS} | {overloads} | {mwh:.0f} | {cost:.2f} | {more / abs(cost):+.4%}"
    )


def main() -> None:
    parser = arguments(__doc__, areas=2, buses="30-40")
    parser.add_argument("cases", type=Path, nargs="*", help="MATPOWER cases, such as PGLib-OPF's")
    parser.add_argument("--fleets", type=int, default=3, help="fleets on generated grids")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    runs = {f"seed {it}": [f"--seed={it}"] for it in range(args.seed, args.seed + args.fleets)}
    runs |= {it.stem: [f"--seed={args.seed}", f"--transmission={it}"] for it in args.cases}
    print("| grid | plans | overloads on plan | MWh moved | their cost | over Ipopt's |")
    print("| --- " * 6 + "|")
    for name, flags in runs.items():
        with tempfile.TemporaryDirectory() as scratch:
            fleet = Path(scratch, "fleet")
            flags += [f"--out={fleet}", f"--areas={args.areas}", f"--buses={args.buses}"]
            command = [str(flexgate.program), "generate", "--market", "--mix=plain", *flags]
            subprocess.run(
                [*command, "--forecast-error=none"], check=True, stdout=subprocess.DEVNULL
            )
            print(f"| {name} | {compare(flexgate, fleet, Path(scratch, 'out'))} |", flush=True)


if __name__ == "__main__":
    main()
