#!/usr/bin/env python3
"""Runs seeded random drills against real processes, and keeps the files of any that fail.

A drill fails if it exits non-zero, if a process exits with no fault to make it, or if the ready
gate after healing has a fallback or a result other than a pass.
"""

import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from drills import NOT_PASSED, DrillFailed, Flexgate, Report, arguments, read_events

CYCLES = 4
PATIENCE_S = 120


@dataclass(frozen=True)
class Case:
    """The seed decides everything, so one drill can be run again with --seed and --drills 1."""

    seed: int
    small_fleet: int
    large_fleet: int
    bad_input: bool
    grey: bool

    @property
    def areas(self) -> int:
        return self.large_fleet if self.seed % 10 == 0 else self.small_fleet

    @property
    def replicas(self) -> int:
        return 3 if self.seed % 3 == 0 else 5

    @property
    def drill(self) -> str:
        if self.grey:
            return "grey"
        if self.bad_input:
            return "bad-input"
        return "skew" if self.seed % 7 == 0 else "faults"


def check(report: Report) -> None:
    found = {key: report["cycles"][-1][key] for key in NOT_PASSED}
    found |= {f"{name} exits": role["crashes"] for name, role in report["roles"].items()}
    if any(found.values()):
        raise DrillFailed(", ".join(f"{key}: {count}" for key, count in found.items() if count))


def run(flexgate: Flexgate, case: Case, buses: str, keep: Path) -> Counter[str]:
    """Returns how many events of each kind were played, and whether the drill failed."""
    folder = keep / f"seed-{case.seed}"
    fleet = folder / "fleet"
    flexgate.generate(
        fleet,
        areas=case.areas,
        seed=case.seed,
        buses=buses,
        mix="plain",
        cycles=CYCLES,
        drill=case.drill,
        replicas=case.replicas,
    )
    counts = Counter(event for _, event, _, _ in read_events(fleet))
    name = f"seed {case.seed}: {case.drill}, {case.areas} areas, {case.replicas} replicas"
    flags = [f"--replicas={case.replicas}", f"--patience={PATIENCE_S}"]
    flags += ["--charge-noise=0.005"] if case.bad_input and case.seed % 2 == 0 else []
    try:
        report = flexgate.drill(fleet, folder / "out", *flags)
        check(report)
    except DrillFailed as failure:
        print(f"{name}: FAILED, see {folder}\n{failure}", flush=True)
        return counts + Counter(failed=1)
    print(f"{name}: passed", flush=True)
    shutil.rmtree(folder)
    return counts + Counter(replayed=report["outputs_replayed"])


def main() -> None:
    parser = arguments(__doc__, areas=16, buses="40-120")
    parser.add_argument("--drills", type=int, default=100, help="how many seeds")
    parser.add_argument("--large", type=int, default=380, help="areas for every tenth seed")
    parser.add_argument("--jobs", type=int, default=4, help="drills at once")
    parser.add_argument("--bad-input", action="store_true", help="play bad input as well")
    parser.add_argument("--grey", action="store_true", help="limp and flood, with timely gates")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    keep = Path(tempfile.mkdtemp(prefix="flexgate-campaign-"))
    seeds = range(args.seed, args.seed + args.drills)
    cases = [Case(seed, args.areas, args.large, args.bad_input, args.grey) for seed in seeds]
    with ThreadPoolExecutor(args.jobs) as pool:
        runs = pool.map(lambda case: run(flexgate, case, args.buses, keep), cases)
        counts = sum(runs, Counter[str]())
    failed = counts.pop("failed", 0)
    print(f"{counts.pop('replayed', 0)} sets of device outputs were replayed")
    print("events:", ", ".join(f"{count} {event}" for event, count in counts.most_common()))
    print(f"{len(cases) - failed} of {len(cases)} drills passed")
    if failed:
        sys.exit(1)
    keep.rmdir()


if __name__ == "__main__":
    main()
