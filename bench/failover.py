#!/usr/bin/env python3
"""Times gate to published when the leader or the active scheduler fails at the gate's instant."""

import statistics
import tempfile
from pathlib import Path

from drills import Event, Flexgate, arguments, write_events

FAULTS = [
    (fault, target)
    for target in ["leader", "active-scheduler"]
    for fault in ["kill", "pause", "cut"]
]
# Longer than any failover, so that the process's return can't be what saves the schedule.
DOWN_S = 6


def round_of(fault: Event | None, first: bool, lead_s: float) -> list[Event]:
    """The fault falls just before or just after the gate, once the areas have had time to save."""
    gate = [str(lead_s), "gate", "", ""]
    rows = [gate] if fault is None else [[str(lead_s), *fault], gate]
    return [*(rows if first else reversed(rows)), [str(lead_s), "wait", "", "healed"]]


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="40-120")
    parser.add_argument("--repeats", type=int, default=4, help="gates for each fault")
    parser.add_argument("--lead", type=float, default=4, help="seconds between gates")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    faults = [None, *([fault, target, str(DOWN_S)] for fault, target in FAULTS)]
    rounds = [(fault, turn % 2 == 0) for fault in faults for turn in range(args.repeats)]
    events = [
        row
        for number, (fault, first) in enumerate(rounds, start=1)
        for row in round_of(fault, first, number * args.lead)
    ]
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Path(scratch, "fleet")
        flexgate.generate(
            fleet, areas=args.areas, seed=args.seed, buses=args.buses, cycles=len(rounds)
        )
        write_events(fleet, events)
        cycles = flexgate.drill(fleet, Path(scratch, "out"))["cycles"]
    print("| fault at the gate | gate to published: median, s | range, s | most on fallback |")
    print("| --- | --- | --- | --- |")
    for index, fault in enumerate(faults):
        own = cycles[index * args.repeats : (index + 1) * args.repeats]
        seconds = [cycle["gate_to_published_s"] for cycle in own]
        print(
            f"| {' '.join(fault[:2]) if fault else 'none'} | {statistics.median(seconds):.2f} "
            f"| {min(seconds):.2f} to {max(seconds):.2f} "
            f"| {max(cycle['on_fallback'] for cycle in own)} |"
        )


if __name__ == "__main__":
    main()
