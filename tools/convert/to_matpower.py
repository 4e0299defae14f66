#!/usr/bin/env python3
"""Turns a PSS/E RAW, CGMES (one ZIP), XIIDM or .mat grid into a case for the scheduler.

PowSyBl does the conversion. This adds what those formats lack: costs, and any voltage limits.
"""

import argparse
import csv
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import scipy.io
from numpy.typing import NDArray

TABLES = ("bus", "gen", "branch", "dcline", "gencost", "dclinecost")
# MATPOWER's columns, from 0.
VMAX, VMIN, PMAX = 11, 12, 8
COSTS = ["generator", "bus", "p_max_mw", "price_per_mwh"]


def read(path: Path) -> dict[str, Any]:
    if path.suffix.lower() == ".mat":
        return dict(scipy.io.loadmat(path, simplify_cells=True)["mpc"])
    import pypowsybl

    with tempfile.TemporaryDirectory() as folder:
        case = Path(folder) / "case.mat"
        source = pypowsybl.network.load(path)
        source.save(case, "MATPOWER")
        for name, network in ("source", source), ("result", pypowsybl.network.load(case)):
            status = pypowsybl.loadflow.run_ac(network)[0].status.name.lower()
            p, q = -network.get_generators()[["p", "q"]].sum()
            print(f"The {name}'s power flow: {status}, generating {p:.1f} MW and {q:.1f} Mvar.")
        return read(case)


def costs(path: Path, generators: NDArray[np.float64]) -> list[list[float]]:
    labels = [[row, unit[0], unit[PMAX]] for row, unit in enumerate(generators, 1)]
    if not path.exists():
        rows = "".join(f"{row},{bus:.0f},{most:.10g},\n" for row, bus, most in labels)
        path.write_text(f"{','.join(COSTS)}\n{rows}")
        sys.exit(f"Wrote {path}. Fill in each generator's price, and run this again.")
    try:
        table = csv.DictReader(path.read_text("utf-8-sig").splitlines())
        cells = [[float(row[name]) for name in COSTS] for row in table]
    except (KeyError, TypeError, ValueError):
        sys.exit(f"{path}: every row needs a number in each of {','.join(COSTS)}")
    cells.sort()
    if len(cells) != len(labels) or not np.allclose([it[:3] for it in cells], labels):
        sys.exit(f"{path} is for other generators. Name a new file to get their list.")
    return [[2, 0, 0, 2, it[3], 0] for it in cells]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--costs", type=Path, default=Path("costs.csv"), help="written if missing")
    parser.add_argument(
        "--voltages",
        type=float,
        nargs=2,
        default=[0.9, 1.1],
        metavar=("LOW", "HIGH"),
        help="for a bus with no limit, in pu (default: 0.9 1.1)",
    )
    args = parser.parse_args()
    case = read(args.grid)
    tables = {name: np.atleast_2d(case[name]) for name in TABLES if np.size(case.get(name, []))}
    if "gencost" not in tables:
        tables["gencost"] = np.array(costs(args.costs, tables["gen"]))
    for name, column, limit in zip(("Vmin", "Vmax"), (VMIN, VMAX), args.voltages, strict=True):
        if (lacking := tables["bus"][:, column] == 0).any():
            tables["bus"][lacking, column] = limit
            print(f"{lacking.sum()} buses had no {name}, and get {limit} pu.")
    if others := sorted(set(case) - {"version", "baseMVA", *TABLES}):
        print(f"Left out: {', '.join(others)}.")
    text = f"function mpc = transmission\nmpc.version = '2';\nmpc.baseMVA = {case['baseMVA']};\n"
    for name, table in tables.items():
        rows = "".join(f"\t{' '.join(f'{cell:.12g}' for cell in row)};\n" for row in table)
        text += f"mpc.{name} = [\n{rows}];\n"
    args.out.write_text(text)
    print(f"Wrote {args.out}, with {len(tables['bus'])} buses.")


if __name__ == "__main__":
    main()
