#!/usr/bin/env python3
"""Times gate to published when the active scheduler dies in mid-solve."""

import statistics
import tempfile
from pathlib import Path

from drills import Event, Flexgate, arguments, write_events

# How far into an undisturbed solve it is killed.
SHARE = 0.5
READY = [["0", "gate", "", "ready"], ["0", "wait", "", "results"]]


def late_input(fleet: Path, number: int, at_s: float, kill_after_s: float) -> list[Event]:
    """A delivery at the gate leaves the solve no head start."""
    file = Path(f"late-{number}/outages.csv")
    (fleet / file.parent).mkdir(exist_ok=True)
    (fleet / file).write_text(f"element,row,from,until\nbranch,1,,{1000 + number}-01-01T00:00Z\n")
    rows = [[str(at_s), "deliver", "*", str(file)], [str(at_s), "gate", "", ""]]
    later = [["kill", "active-scheduler", "600"]] if kill_after_s else []
    later += [["wait", "", "results"], ["heal", "", ""]]
    return [*rows, *([str(at_s + kill_after_s), *row] for row in later)]


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="40-120")
    parser.add_argument("--repeats", type=int, default=4, help="gates for each figure")
    parser.add_argument("--lead", type=float, default=8, help="seconds between gates")
    parser.add_argument("--transmission", type=Path, help="a MATPOWER case")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    given = {"transmission": args.transmission} if args.transmission else {}
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Path(scratch, "fleet")
        sizes = {"areas": args.areas, "buses": args.buses, "cycles": args.repeats}
        flexgate.generate(fleet, seed=args.seed, mix="plain", **sizes, **given)

        def seconds(flags: list[str], rows: list[Event]) -> float:
            write_events(fleet, rows)
            cycles = flexgate.drill(fleet, Path(scratch, "out"), *flags)["cycles"]
            if any(it["on_fallback"] or it["coarse"] for it in cycles):
                raise SystemExit("some areas were not ready: give a longer --lead")
            return float(statistics.median(it["gate_to_published_s"] for it in cycles))

        def late(kill_after_s: float) -> list[Event]:
            numbers = range(1, args.repeats + 1)
            return [
                row for n in numbers for row in late_input(fleet, n, n * args.lead, kill_after_s)
            ]

        print("| the standby | a ready gate: median, s | a late input | and the active one dies |")
        print("| --- | --- | --- | --- |")
        for name, flags in ("solves", ["--both-solve"]), ("waits", []):
            ready = seconds(flags, READY * args.repeats)
            calm = seconds(flags, late(0))
            death = seconds(flags, late(SHARE * calm))
            print(f"| {name} | {ready:.2f} | {calm:.2f} | {death:.2f} |", flush=True)


if __name__ == "__main__":
    main()
