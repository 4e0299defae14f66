"""Builds a fleet for one scenario, drills it, and checks the record. See README.md."""

import argparse
import subprocess
import sys
from pathlib import Path

from check import judge
from fleet import build
from scenarios import SCENARIOS
from script import Script


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--flexgate", default="target/release/flexgate")
    parser.add_argument("--areas", type=int, default=16)
    parser.add_argument("--replicas", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--samples", type=Path, nargs="*", default=[], help="area folders to copy")
    parser.add_argument("--grid", type=Path, help="a MATPOWER case for the transmission grid")
    args = parser.parse_args()

    fleet = build(args.out / "fleet", args.areas, args.seed, args.samples, args.grid)
    script = Script(fleet, args.replicas, args.seed)
    SCENARIOS[args.scenario](script)
    (fleet.folder / "events.csv").write_text(script.csv())

    run = args.out / "run"
    options = ["--out", str(run), "--replicas", str(args.replicas), "--export"]
    with (args.out / "drill.log").open("w") as log:
        command = [args.flexgate, "drill", str(fleet.folder), *options]
        status = subprocess.call(command, stdout=log, stderr=log)
    print(f"{args.out}: the drill exited with {status}")
    return 0 if judge(fleet.folder, run) and status == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
