"""What the benchmarks share: building flexgate, running a fleet, and asking the referee."""

import argparse
import csv
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
REFEREE = ROOT / "tools/referee"
COLUMNS = ["at_s", "event", "target", "value"]
NOT_PASSED = ["on_fallback", "coarse", "verification_failed", "unverifiable"]

Report = dict[str, Any]
Event = list[str]


class DrillFailed(Exception):
    """A drill broke a promise, stalled or could not start."""


def arguments(description: str | None, areas: int, buses: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--flexgate", type=Path, help="the program; if none, it is built")
    parser.add_argument("--areas", type=int, default=areas, help="areas in the fleet")
    parser.add_argument("--buses", default=buses, help="buses in each area, as MIN-MAX")
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    return parser


class Flexgate:
    def __init__(self, program: Path | None) -> None:
        if program is None:
            subprocess.run(["cargo", "build", "--release", "-p", "flexgate"], cwd=ROOT, check=True)
        self.program = program or ROOT / "target/release/flexgate"

    def generate(self, fleet: Path, **options: object) -> None:
        flags = [f"--{name}={value}" for name, value in options.items()]
        command = [str(self.program), "generate", f"--out={fleet}", *flags]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def drill(self, fleet: Path, out: Path, *flags: str) -> Report:
        """Runs a drill, whose own output goes to `out`/drill.log."""
        out.mkdir(parents=True, exist_ok=True)
        with (out / "drill.log").open("w") as log:
            command = [str(self.program), "drill", str(fleet), f"--out={out}", *flags]
            status = subprocess.run(command, stdout=log, stderr=log, check=False).returncode
        if status != 0:
            raise DrillFailed("\n".join((out / "drill.log").read_text().splitlines()[-6:]))
        report: Report = json.loads((out / "report.json").read_text())
        return report


def referee(*words: object) -> dict[str, str]:
    """The name=value pairs on the last line of a referee's command, and whether it `passed`."""
    command = [sys.executable, str(REFEREE / "referee"), *map(str, words)]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode > 1 or not done.stdout:
        raise RuntimeError(f"no verdict: {(done.stdout + done.stderr).strip()[-200:]}")
    pairs = dict(pair.split("=") for pair in done.stdout.splitlines()[-1].split() if "=" in pair)
    return pairs | {"passed": str(done.returncode == 0)}


def read_lines(file: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in file.read_text().splitlines()]


def read_events(fleet: Path) -> list[Event]:
    with (fleet / "events.csv").open(newline="") as file:
        return list(csv.reader(file))[1:]


def write_events(fleet: Path, events: list[Event]) -> None:
    with (fleet / "events.csv").open("w", newline="") as file:
        csv.writer(file).writerows([COLUMNS, *events])
