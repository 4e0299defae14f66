#!/usr/bin/env python3
"""Times a storm's gate when one server dies or limps, or while one operator is greedy.

The nth operator has about 1/n as many areas as the first, which is the greedy one.
"""

import json
import sys
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

from drills import DrillFailed, Event, Flexgate, arguments, read_events, write_events

SERVERS = ["leader", "registry-2", "active-scheduler"]
GREEDS = ["flood", "search", "hoard"]
# The first sets the drill's standard for a timely gate.
CASES = [
    ("none", ""),
    ("kill", "leader"),
    ("kill", "active-scheduler"),
    *((fault, server) for fault in ["thin", "starve"] for server in SERVERS),
    *((greed, "one operator") for greed in GREEDS),
    ("none", ""),
]
UNTIL_HEALED_S = "600"
# One in so many of the operator's areas misbehaves.
GREEDY_ONE_IN = 10


def storms_of(fleet: Path) -> list[list[Event]]:
    storms: list[list[Event]] = [[]]
    for row in read_events(fleet):
        if row[1] == "weather":
            storms[-1].append(row)
        elif row[1] == "gate":
            storms.append([])
    return storms[:-1]


def greedy_areas(fleet: Path) -> list[str]:
    by_operator = defaultdict(list)
    for file in sorted(fleet.glob("areas/*/area.toml")):
        by_operator[tomllib.loads(file.read_text())["operator"]].append(file.parent.name)
    return max(by_operator.values(), key=len)[::GREEDY_ONE_IN]


def round_of(storm: list[Event], faults: list[Event], at_gate: bool) -> list[Event]:
    """With no standbys, `shipped` only waits for every area's full summary."""
    summaries = [["0", "wait", "", "shipped"]] if at_gate and faults else []
    ending = [("gate", "timely"), ("wait", "published"), ("heal", ""), ("wait", "healed")]
    return [*storm, *summaries, *faults, *(["0", event, "", value] for event, value in ending)]


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="500-3000")
    parser.add_argument("--at-gate", action="store_true", help="strike then, as kills always do")
    parser.add_argument("--mix", default="realistic", help="the kinds of area, as for generate")
    parser.add_argument("--out", type=Path, help="keep the fleet and the drill's files there")
    args = parser.parse_args()
    flexgate, failure = Flexgate(args.flexgate), None
    with tempfile.TemporaryDirectory() as scratch:
        fleet, out = (Path(args.out or scratch, name) for name in ["fleet", "out"])
        shape = {"areas": args.areas, "seed": args.seed, "buses": args.buses, "mix": args.mix}
        flexgate.generate(fleet, **shape, drill="day", cycles=len(CASES))
        greedy, events = greedy_areas(fleet), []
        for (fault, target), storm in zip(CASES, storms_of(fleet), strict=True):
            targets = greedy if fault in GREEDS else [target] * bool(target)
            faults = [["0", fault, it, UNTIL_HEALED_S] for it in targets]
            events += round_of(storm, faults, args.at_gate or fault == "kill")
        write_events(fleet, events)
        try:
            flexgate.drill(fleet, out)
        except DrillFailed as error:
            failure = str(error)
        report = json.loads((out / "report.json").read_text())
    print("| fault | from the storm to the last result, s | from the gate, s | on fallback |")
    print("| --- | --- | --- | --- |")
    for (fault, target), cycle in zip(CASES, report["cycles"], strict=False):
        times = f"{cycle['cycle_s']:.2f} | {cycle['gate_to_verified_s']:.2f}"
        print(f"| {fault} {target} | {times} | {cycle['on_fallback']} |")
    print(f"{len(greedy)} areas were greedy, and may have fallen back themselves.")
    sys.exit(failure)


if __name__ == "__main__":
    main()
