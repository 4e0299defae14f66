#!/usr/bin/env python3
"""Times the optimiser on PGLib-OPF's national grids, with ramps and every branch's outage.

Each day is solved twice, with no cluster: as a first cycle, and as the next one with loads that
differ by up to 1%. As in a scheduler, a solve hurries after 30 s.
"""

import argparse
import re
import resource
import subprocess
import sys
from pathlib import Path

from drills import ROOT, Flexgate

CONGESTED = ("--peak=1", "--prices=0.1")
DAYS = {
    "1354": ("1354_pegase", "--areas=380"),
    "2869": ("2869_pegase",),
    "2869-congested": ("2869_pegase__api", *CONGESTED),
    "6470": ("6470_rte",),
    "6470-congested": ("6470_rte__api", *CONGESTED),
    "9241": ("9241_pegase__sad", "--angles=30"),
    "9241-congested": ("9241_pegase__api", *CONGESTED),
}


def headline(said: str) -> str:
    """Each cycle's seconds, and how its solve ended."""
    first, then = re.findall(r"optimise \[([\d.]+), ([\d.]+)\] s", said)[0]
    endings = re.findall(r"(?m)^(.*) after (\d+) steps.*savings kept (\S+)", said)[:2]
    ended = "; ".join(f"{how} in {steps} steps, kept {kept}" for how, steps, kept in endings)
    return f"first_s={first} next_s={then} ({ended})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", type=Path, help="a folder with PGLib-OPF's cases")
    parser.add_argument("scratch", type=Path, help="where fleets are made, and kept for next time")
    parser.add_argument("--days", nargs="+", choices=DAYS, default=list(DAYS))
    parser.add_argument("--plain", action="store_true", help="with no ramps and no outages")
    parser.add_argument("--flexgate", type=Path, help="the program; if none, it is built")
    parser.add_argument("--replay", type=Path, help="that example; if none, it is built")
    args = parser.parse_args()
    program = Flexgate(args.flexgate).program
    if args.replay is None:
        build = ["cargo", "build", "--release", "-p", "flexgate-scheduler", "--example", "replay"]
        subprocess.run(build, cwd=ROOT, check=True)
    replay = args.replay or ROOT / "target/release/examples/replay"
    for day in args.days:
        case, *flags = DAYS[day]
        fleet = args.scratch / (f"{day}-plain" if args.plain else day)
        if not fleet.exists():
            flags += [f"--pool={args.scratch}/pool", f"--flexgate={program}"]
            flags += [] if args.plain else ["--secure"]
            paths = [ROOT / "bench/national_fleet.py", args.cases / f"pglib_opf_case{case}.m"]
            subprocess.run([sys.executable, *paths, fleet, *flags], check=True)
        print(f"{fleet.name}:", flush=True)
        command = [replay, fleet, fleet / "summaries", "--repeats=2", "--hurry-s=30"]
        said = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        peak_kb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss
        print(f"{said}peak memory so far: {peak_kb * 1024 / 1e9:.1f} GB")
        print(headline(said), flush=True)


if __name__ == "__main__":
    main()
