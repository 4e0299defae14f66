#!/usr/bin/env python3
"""Searches for areas that take the summariser most work.

It starts from some area folders, changes their devices' sizes, their bands and their forecast
errors at random, and goes on from the costliest that still have a summary. Work is counted by the
summariser's example `work`, so small areas do: a cliff shows as steps and proofs, at any size.
"""

import argparse
import csv
import random
import re
import shutil
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

# A proof takes about as long as this many of the tracer's steps.
STEPS_PER_PROOF = 20
SIZES = ["p_mw", "q_mvar", "s_mva", "e_mwh", "p_min_mw"]


@dataclass
class Trial:
    folder: Path
    family: str
    steps: int
    proofs: int

    @property
    def work(self) -> int:
        return self.steps + STEPS_PER_PROOF * self.proofs


def resize_devices(path: Path, rng: random.Random) -> None:
    with path.open() as file:
        rows = list(csv.DictReader(file))
    factors = {kind: 4 ** rng.uniform(-1, 1) for kind in sorted({row["kind"] for row in rows})}
    factors["load"] = rng.uniform(0.75, 1.15)
    for row in rows:
        giant = 10 if row["kind"] != "load" and rng.random() < 0.02 else 1
        for column in filter(row.get, SIZES):
            row[column] = f"{float(row[column]) * factors[row['kind']] * giant:.8g}"
    with path.open("w") as file:
        writer = csv.DictWriter(file, list(rows[0]))
        writer.writeheader()
        writer.writerows(rows)


def restate(path: Path, rng: random.Random) -> None:
    text = path.read_text()
    middle = sum(tomllib.loads(text)["interface_voltage_pu"]) / 2
    half = rng.choice([0.005, 0.01, 0.015, 0.02, 0.03])
    stated = r"(?m)^(interface_voltage_pu|\[?forecast_error|load|solar)\b.*\n"
    path.write_text(
        f"interface_voltage_pu = [{middle - half:.4f}, {middle + half:.4f}]\n"
        f"forecast_error.load = {rng.uniform(0, 0.1):.3f}\n"
        f"forecast_error.solar = {rng.uniform(0, 0.3):.3f}\n" + re.sub(stated, "", text)
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the example `work`, built for release")
    parser.add_argument("out", type=Path, help="a new folder, for each area's costliest offspring")
    parser.add_argument("areas", type=Path, nargs="+")
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    best = [Trial(area, f"{index}-{area.name}", 0, 0) for index, area in enumerate(args.areas)]
    refusals = []

    def climb(parent: Trial, number: int) -> Trial:
        folder = args.out / f"{parent.family}-{number}"
        rng = random.Random(f"{args.seed} {folder.name}")
        shutil.copytree(parent.folder, folder)
        resize_devices(folder / "devices.csv", rng)
        restate(folder / "area.toml", rng)
        run = subprocess.run([args.program, "1", folder], capture_output=True, text=True)
        counts = re.search(r" cold (?:[\d.]+ ){4}(\d+) (\d+)", run.stdout)
        if not counts:
            refusals.append(folder)
        trial = Trial(folder, parent.family, *map(int, counts.groups() if counts else "00"))
        worse, better = sorted([trial, parent], key=lambda it: it.work)
        if worse.folder.parent == args.out:
            shutil.rmtree(worse.folder)
        return better

    with ThreadPoolExecutor(args.jobs) as pool:
        for number in range(args.rounds):
            best = list(pool.map(climb, best, [number] * len(best)))
    print("| area | steps | proofs |\n| --- | --- | --- |")
    for trial in sorted(best, key=lambda it: -it.work):
        print(f"| {trial.folder} | {trial.steps} | {trial.proofs} |")
    print(f"\n{len(refusals)} of {args.rounds * len(best)} tries had no summary.")


if __name__ == "__main__":
    main()
