#!/usr/bin/env python3
"""Has the referee judge each area's worst period, with one thread and with many.

`referee periods` finds the period that keeps least of its outer bound. Ipopt then traces its true
region, unless the area has a reference.json, and `referee coverage` judges that.
"""

import argparse
import shlex
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from drills import ROOT, referee

WRAPPER = """#!/bin/sh
if [ "$1" = summarize ]; then set -- "$@" --threads {threads}; fi
exec {flexgate} "$@"
"""


def judge(area: Path, flexgate: Path, threads: list[int], scratch: Path) -> str:
    """One line: for each number of threads, the coverage and the greatest and median error."""
    programs = [scratch / f"flexgate-{count}" for count in threads]
    for program, count in zip(programs, threads, strict=True):
        program.write_text(WRAPPER.format(threads=count, flexgate=shlex.quote(str(flexgate))))
        program.chmod(0o755)
    days = [referee("periods", area, "--flexgate", program) for program in programs]
    reference = area / "reference.json"
    if not reference.exists():
        reference, worst = scratch / "reference.json", {day["worst_period"] for day in days}
        periods = ",".join(sorted(worst))
        referee(
            "reference", area, "--out", reference, f"--periods={periods}", "--rays=32", "--jobs=1"
        )
    cells = []
    for program, day in zip(programs, days, strict=True):
        kept = referee("coverage", area, "--flexgate", program, "--reference", reference)
        is_honest = kept["outer_holds"] == kept["error_honest"] == "True"
        honesty = "" if is_honest else " DISHONEST"
        cells.append(f"{kept['of_convex']} {day['error_max']} {day['error_median']}{honesty}")
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("areas", nargs="+", type=Path)
    parser.add_argument("--flexgate", type=Path, default=ROOT / "target/release/flexgate")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 16])
    parser.add_argument("--jobs", type=int, default=4, help="how many areas to judge at once")
    args = parser.parse_args()

    def report(area: Path) -> None:
        with tempfile.TemporaryDirectory() as scratch:
            try:
                line = judge(area, args.flexgate.resolve(), args.threads, Path(scratch))
            except RuntimeError as error:
                line = str(error)
        print(f"{area.name}: {line}", flush=True)

    with ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(report, args.areas))


if __name__ == "__main__":
    main()
