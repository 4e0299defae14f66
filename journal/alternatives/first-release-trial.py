"""Has 0.1.0 summarize varied areas, and today's program check each summary.

    python first-release-trial.py make  OLD_PROGRAM OUT COUNT AREA...
    python first-release-trial.py check PROGRAM OUT [--quick]

A case is drawn from its number alone. Half are of 0.1.0's own generator, and half of the AREAs.
journal/first-prover-deleted.md has the results.
"""

import csv
import json
import random
import shutil
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

WORKERS = 3
FLEETS = [(11, "30-120"), (12, "30-120"), (13, "120-400"), (14, "120-400"), (15, "400-1500")]


def run(*words: object) -> tuple[int, str]:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False)
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def vary_settings(area: Path, draw: random.Random) -> None:
    settings = tomllib.loads((area / "area.toml").read_text())
    errors = settings.pop("forecast_error", {})
    if draw.random() < 0.6:
        middle = sum(settings.get("interface_voltage_pu", [1.02, 1.02])) / 2
        middle += draw.uniform(-0.005, 0.005)
        half = draw.choice([0, 0.002, 0.005, 0.01, 0.015, 0.025])
        settings["interface_voltage_pu"] = [round(middle - half, 4), round(middle + half, 4)]
    if draw.random() < 0.5:
        errors = {"load": draw.choice([0, 0.02, 0.05, 0.1]), "solar": draw.choice([0, 0.1, 0.3])}
    if draw.random() < 0.4:
        settings["battery_reserve"] = draw.choice([0, 0.1, 0.3])
        settings["battery_end_charge"] = draw.choice([0, 0.3, 0.6])
    settings |= {f"forecast_error.{key}": share for key, share in errors.items()}
    (area / "area.toml").write_text(
        "".join(f"{k} = {json.dumps(v)}\n" for k, v in settings.items())
    )


def vary_devices(area: Path, draw: random.Random) -> None:
    if not (area / "devices.csv").exists() or draw.random() < 0.4:
        return
    rows = list(csv.DictReader((area / "devices.csv").read_text().splitlines()))
    load, plants, stores = draw.uniform(0.6, 1.2), draw.uniform(0.5, 2), draw.choice([0.1, 1, 4])
    has_q = draw.random() < 0.85
    for row in rows:
        kind = row["kind"]
        factor = {"load": load, "solar": plants, "wind": plants}.get(kind, 1)
        for column, by in dict(p_mw=factor, q_mvar=factor, s_mva=factor, e_mwh=stores).items():
            if row.get(column):
                row[column] = f"{float(row[column]) * by:.6g}"
        if kind == "battery":
            row["soc"] = draw.choice([row["soc"], "0", "1", f"{draw.random():.2f}"])
        if kind != "load" and not has_q and "q_mvar" in row:
            row["q_mvar"] = ""
    if rows:
        with (area / "devices.csv").open("w") as file:
            writer = csv.DictWriter(file, list(rows[0]))
            writer.writeheader()
            writer.writerows(rows)


def make(program: str, out: Path, count: int, given: list[Path]) -> None:
    for seed, buses in FLEETS:
        fleet = out / f"fleets/{seed}"
        run(program, "generate", "--areas", 50, "--seed", seed, "--buses", buses, "--out", fleet)
    generated = sorted(out.glob("fleets/*/areas/*"))

    def case(number: int) -> str:
        draw, area = random.Random(number), out / f"cases/{number:04}"
        source = given[number // 2 % len(given)] if number % 2 else draw.choice(generated)
        shutil.copytree(source, area, ignore=shutil.ignore_patterns("summarized", "reference.json"))
        vary_settings(area, draw)
        vary_devices(area, draw)
        times = [it.split(",")[0] for it in (area / "profiles.csv").read_text().splitlines()[1:]]
        periods = min(draw.choice([1, 2, 3, 4]), len(times))
        options = ["--start", draw.choice(times[: len(times) - periods + 1]), "--periods", periods]
        options += draw.choice([[], [], [], ["--coarse"], ["--tolerance", 0.002]])
        code, said = run(program, "summarize", area, "--out", area / "summarized", *options)
        found = dict(case=area.name, source=str(source), options=options, code=code, said=said)
        return json.dumps(found)

    for line in ThreadPoolExecutor(WORKERS).map(case, range(count)):
        print(line, flush=True)


def check(program: str, out: Path, options: list[str]) -> None:
    def case(evidence: Path) -> str:
        area, began = evidence.parents[1], time.monotonic()
        code, said = run(program, "check", area, "--summary", evidence.parent, *options)
        seconds = round(time.monotonic() - began, 2)
        return json.dumps(dict(case=area.name, code=code, seconds=seconds, said=said))

    for line in ThreadPoolExecutor(WORKERS).map(case, sorted(out.glob("cases/*/*/evidence.bin"))):
        print(line, flush=True)


if __name__ == "__main__":
    verb, program, out, *rest = sys.argv[1:]
    if verb == "make":
        make(program, Path(out), int(rest[0]), list(map(Path, rest[1:])))
    else:
        check(program, Path(out), rest)
