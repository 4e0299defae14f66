#!/usr/bin/env python3
"""Finds periods whose summary keeps less than another run of the same area does.

Each program summarises each area, with ample energy, on several numbers of threads. Those start
their walks at different periods, so their luck differs. A period's loss is against its best run.
"""

import argparse
import csv
import json
import resource
import shutil
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

AMPLE_HOURS = 1000
LOSSES = [0.005, 0.01, 0.02]


def copy_with_ample_energy(area: Path, target: Path) -> None:
    shutil.copytree(area, target, copy_function=shutil.copyfile)
    devices = list(csv.DictReader((area / "devices.csv").read_text().splitlines()))
    for device in devices:
        if device["kind"] in ("battery", "charger"):
            device["e_mwh"] = f"{AMPLE_HOURS * float(device['p_mw']):.9g}"
        if device["kind"] == "battery":
            device["soc"] = "0.5"
    with (target / "devices.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, list(devices[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(devices)


def reach(facets: NDArray[np.float64]) -> float:
    """The area, in MVA², of a period's slice at full energy use."""
    sides = facets[facets[:, :2].any(axis=1)]
    normals, limits = sides[:, 0] + 1j * sides[:, 1], sides[:, -1] - sides[:, 2]
    normals, limits = normals / abs(normals), limits / abs(normals)
    # Each side runs along its line until the others cut it off. Ties go to the first.
    limits = limits + 1e-9 * np.arange(len(limits))
    turns = normals[None, :] * normals[:, None].conj()
    room = limits[None, :] - limits[:, None] * turns.real + 1e-12
    ends = room / np.where(abs(turns.imag) > 1e-14, turns.imag, 1e-24)
    ahead = turns.imag >= -1e-14
    lengths = np.where(ahead, ends, np.inf).min(1) - np.where(ahead, -np.inf, ends).max(1)
    return float(lengths.clip(0) @ limits / 2)


def run(program: Path, area: Path, threads: int) -> list[float]:
    """The CPU seconds of one summary, and then each period's reach."""
    before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    out = area / "out"
    command = [program, "summarize", area, "--out", out, "--threads", str(threads)]
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
    seconds = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
    periods = json.loads((out / "summary.json").read_text())["periods"]
    return [seconds, *(reach(np.array(period["facets"])) for period in periods)]


def measure(programs: list[Path], threads: list[int], area: Path) -> list[list[list[float]]]:
    with tempfile.TemporaryDirectory() as folder:
        ample = Path(folder, area.name)
        copy_with_ample_energy(area, ample)
        return [[run(program, ample, count) for program in programs] for count in threads]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("areas", type=Path, nargs="+", help="areas' folders")
    parser.add_argument("--flexgate", type=Path, nargs="+", required=True, help="builds to compare")
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 3, 8, 16])
    parser.add_argument("--jobs", type=int, default=4, help="areas measured at once")
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        runs = np.array(list(pool.map(partial(measure, args.flexgate, args.threads), args.areas)))
    # By area, number of threads, program and period.
    losses = 1 - runs[..., 1:] / runs[..., 1:].max(axis=(1, 2), keepdims=True)
    for index, program in enumerate(args.flexgate):
        own = losses[:, :, index]
        seconds = " ".join(f"{each:.3f}" for each in runs[:, :, index, 0].mean(axis=0))
        print(f"{program}: CPU seconds {seconds}, mean loss {own.mean():.3%}")
        for loss in LOSSES:
            over = own > loss
            print(
                f"  over {loss:.1%}: {over.mean():.3%} of periods, {over.any(2).mean():.1%} of runs"
            )
        for area in np.argsort(-own.max(axis=(1, 2)))[:5]:
            count, period = np.unravel_index(own[area].argmax(), own[area].shape)
            where = f"{args.areas[area].name}, {args.threads[count]} threads, period {period}"
            print(f"  {own[area].max():.1%} in {where}")


if __name__ == "__main__":
    main()
