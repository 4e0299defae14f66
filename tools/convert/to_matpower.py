#!/usr/bin/env python3
"""Turns a grid into a case for the scheduler.

It reads PSS/E RAW of version 32, 33 or 35, CGMES in one ZIP, XIIDM, and MATPOWER's .mat.
"""

import argparse
import csv
import sys
from pathlib import Path

from flexconvert import Refusal, case, grid, mat, sheets


def main(words: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("grid", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--costs", type=Path, default=Path("costs.csv"), help="written if missing")
    parser.add_argument(
        "--buses",
        type=Path,
        default=Path("buses.csv"),
        help="keeps the numbers of buses that have none of their own",
    )
    parser.add_argument(
        "--voltages",
        type=float,
        nargs=2,
        default=[0.9, 1.1],
        metavar=("LOW", "HIGH"),
        help="for a bus with no limit, in pu (default: 0.9 1.1)",
    )
    args = parser.parse_args(words)
    low, high = args.voltages
    if not 0 < low < high:
        parser.error("--voltages needs a LOW above 0, and a HIGH above that")
    try:
        if not args.grid.exists():
            raise Refusal(f"{args.grid}: there is no such file")
        if args.out.resolve() in [it.resolve() for it in (args.grid, args.costs, args.buses)]:
            raise Refusal(f"{args.out} is an input too. Name another file for the case")
        match args.grid.suffix.lower():
            case ".m":
                raise Refusal(
                    f"{args.grid}: the scheduler reads a .m case itself, if it has mpc.gencost"
                )
            case ".mat":
                text = mat.convert(args.grid, args.costs, (low, high))
            case _:
                converted = grid.convert(args.grid, args.costs, args.buses, (low, high))
                text = case.text(case.BASE_MVA, converted.tables(), converted.bus_names())
        sheets.save(args.out, text)
    except (Refusal, OSError, csv.Error) as error:
        sys.exit(str(error))
    print(f"Wrote {args.out}.")


if __name__ == "__main__":
    main(sys.argv[1:])
