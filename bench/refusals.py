#!/usr/bin/env python3
"""Summarizes every area of a fleet on one thread, and lists those that are refused or slow.

It exits non-zero if any is refused.
"""

import argparse
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from drills import Flexgate, read_events


@dataclass(frozen=True)
class Outcome:
    name: str
    cpu_s: float
    refusal: str  # empty if there is a summary


def summarize(program: Path, area: Path, out: Path, limit_s: int) -> Outcome:
    """One that takes more CPU time than the limit is ended, and counts as refused."""
    command = [str(program), "summarize", str(area), f"--out={out}", "--threads=1"]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as child:
        resource.prlimit(child.pid, resource.RLIMIT_CPU, (limit_s, limit_s))
        complaint = child.stderr.read() if child.stderr else ""
        _, status, usage = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
    cpu_s = usage.ru_utime + usage.ru_stime
    if child.returncode < 0:
        return Outcome(area.name, cpu_s, f"ended by signal {-child.returncode}")
    refusal = (complaint.strip() or "no message").splitlines()[-1]
    return Outcome(area.name, cpu_s, refusal if child.returncode else "")


def _under(args: argparse.Namespace, name: str, forecast: str | None) -> Outcome:
    with tempfile.TemporaryDirectory() as scratch:
        area = Path(scratch, Path(forecast).stem if forecast else name)
        shutil.copytree(args.fleet / "areas" / name, area, copy_function=shutil.copyfile)
        kind = (area / "area.toml").read_text().splitlines()[0]
        if forecast:
            shutil.copyfile(args.fleet / forecast, area / "profiles.csv")
        found = summarize(args.flexgate, area, Path(scratch, "out"), args.limit)
    if found.refusal or found.cpu_s > args.slow:
        print(f"{found.name:7} {found.cpu_s:5.1f} s {kind}: {found.refusal or 'slow'}", flush=True)
    return found


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("fleet", type=Path)
    add("areas", nargs="*", help="ids; if none, all")
    add("--flexgate", type=Path, help="the program; if none, it is built")
    add("--storms", action="store_true", help="also try each storm's forecast")
    add("--slow", type=float, default=3, help="list areas that take more CPU seconds")
    add("--limit", type=int, default=300, help="CPU seconds after which one counts as refused")
    add("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="areas at once")
    args = parser.parse_args()
    args.flexgate = Flexgate(args.flexgate).program.resolve()
    names = args.areas or sorted(it.name for it in (args.fleet / "areas").iterdir())
    tasks: list[tuple[str, str | None]] = [(name, None) for name in names]
    if args.storms:
        events = read_events(args.fleet)
        tasks += [(it[2], it[3]) for it in events if it[1] == "weather" and it[2] in names]
    with ThreadPoolExecutor(args.jobs) as pool:
        found = list(pool.map(lambda task: _under(args, *task), tasks))
    times, refused = [it.cpu_s for it in found], sum(bool(it.refusal) for it in found)
    print(
        f"days={len(found)} refused={refused} cpu_s={sum(times):.1f} "
        f"median_s={statistics.median(times):.2f} slowest_s={max(times):.1f}"
    )
    sys.exit(refused > 0)


if __name__ == "__main__":
    main()
