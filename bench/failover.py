#!/usr/bin/env python3
"""Times a gate when the leader, the active scheduler or both fail at the gate."""

import statistics
import tempfile
from pathlib import Path

from drills import Event, Flexgate, arguments, write_events

TARGETS = ["leader", "active-scheduler"]
# Each is a fault, and the processes that it strikes together.
CASES = [
    ("none", []),
    *((fault, [target]) for target in TARGETS for fault in ["kill", "pause", "cut"]),
    ("kill", TARGETS),
    ("cut", TARGETS),
]
# Longer than any failover, so that the process's return can't be what saves the schedule.
DOWN_S = 6


def round_of(fault: str, targets: list[str], first: bool, lead_s: float) -> list[Event]:
    """The fault falls just before or just after the gate, once the areas have had time to save."""
    gate = [str(lead_s), "gate", "", ""]
    rows = [*([str(lead_s), fault, target, str(DOWN_S)] for target in targets), gate]
    return [*(rows if first else reversed(rows)), [str(lead_s), "wait", "", "healed"]]


def spread(cycles: list[dict[str, float]], key: str) -> str:
    """The median, and the range."""
    seconds = [cycle[key] for cycle in cycles]
    return f"{statistics.median(seconds):.2f} ({min(seconds):.2f} to {max(seconds):.2f})"


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="40-120")
    parser.add_argument("--repeats", type=int, default=4, help="gates for each fault")
    parser.add_argument("--lead", type=float, default=4, help="seconds between gates")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    rounds = [(case, turn % 2 == 0) for case in CASES for turn in range(args.repeats)]
    events = [
        row
        for number, (case, first) in enumerate(rounds, start=1)
        for row in round_of(*case, first, number * args.lead)
    ]
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Path(scratch, "fleet")
        flexgate.generate(
            fleet,
            areas=args.areas,
            seed=args.seed,
            buses=args.buses,
            cycles=len(rounds),
            mix="plain",
        )
        write_events(fleet, events)
        cycles = flexgate.drill(fleet, Path(scratch, "out"))["cycles"]
    print("| fault at the gate | to published, s | to the last result, s | most on fallback |")
    print("| --- | --- | --- | --- |")
    for index, (fault, targets) in enumerate(CASES):
        own = cycles[index * args.repeats : (index + 1) * args.repeats]
        print(
            f"| {fault} {' and '.join(targets)} | {spread(own, 'gate_to_published_s')} "
            f"| {spread(own, 'gate_to_verified_s')} "
            f"| {max(cycle['on_fallback'] for cycle in own)} |"
        )


if __name__ == "__main__":
    main()
