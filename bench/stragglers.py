#!/usr/bin/env python3
"""Counts the areas that miss the gate when some are slow, with and without coarse summaries.

It also times the storm's other areas while a few are updated five times a second.
"""

import statistics
import tempfile
from collections import Counter
from pathlib import Path

from drills import Flexgate, arguments, read_events, read_lines, write_events

# Seconds from the storm's last update to the gate. The first of each is the target's.
GATES_S: dict[str, list[float]] = {"stragglers": [15, 2, 0.5], "heavy-tails": [5, 10, 3, 2, 1]}
MODES = ["on", "off"]


def move_gate(
    flexgate: Flexgate, fleet: Path, out: Path, gates_s: list[float], coarse_modes: list[str]
) -> None:
    events = [event for event in read_events(fleet) if event[1] != "gate"]
    last_s = max(float(at_s) for at_s, event, _, _ in events if event == "weather")
    print("| gate, s after the storm | coarse summaries | full | coarse | fallback |")
    print("| --- | --- | --- | --- | --- |")
    for gate_s in gates_s:
        write_events(fleet, [*events, [str(last_s + gate_s), "gate", "", ""]])
        for label in coarse_modes:
            flags = [] if label == "on" else ["--no-coarse"]
            cycle = flexgate.drill(fleet, out, *flags)["cycles"][0]
            coarse, fallback = cycle["coarse"], cycle["on_fallback"]
            full = cycle["areas"] - coarse - fallback
            print(f"| {gate_s} | {label} | {full} | {coarse} | {fallback} |", flush=True)


def seconds_to_save(out: Path, areas: set[str]) -> list[float]:
    """From the start of the storm to each area's last version for the first cycle."""
    start_ns = read_lines(out / "history/drill.jsonl")[0]["at_ns"]
    seconds = []
    for area in areas:
        lines = read_lines(out / f"history/area-{area}.jsonl")
        calls = {
            line["call"] for line in lines if line.get("op") == "submit" and line["cycle"] == 1
        }
        saved_ns = max(line["at_ns"] for line in lines if line["call"] in calls)
        seconds.append((saved_ns - start_ns) / 1e9)
    return seconds


def churn(flexgate: Flexgate, fleet: Path, out: Path, repeats: int) -> None:
    events = read_events(fleet)
    updates = Counter(target for _, event, target, _ in events if event == "weather")
    others = {area for area, count in updates.items() if count == 1}
    calm = [event for event in events if event[0] == "0" or event[1] == "gate"]
    print("| busy areas | others saved: median, s | slowest, s | fallback |")
    print("| --- | --- | --- | --- |")
    drills = [(0, calm), (len(updates) - len(others), events)]
    slowest: dict[int, list[float]] = {busy: [] for busy, _ in drills}
    # Every other pair runs backwards, so that a drift in the machine's speed cancels.
    for busy, rows in [it for pair in range(repeats) for it in drills[:: (-1) ** pair]]:
        write_events(fleet, rows)
        fallback = flexgate.drill(fleet, out)["cycles"][0]["on_fallback"]
        seconds = seconds_to_save(out, others)
        median = statistics.median(seconds)
        print(f"| {busy} | {median:.2f} | {max(seconds):.2f} | {fallback} |", flush=True)
        slowest[busy].append(max(seconds))
    ratios = [busy / calm for calm, busy in zip(*slowest.values(), strict=True)]
    error = statistics.stdev(ratios) / len(ratios) ** 0.5 if repeats > 1 else float("nan")
    print(
        f"\nWith busy areas, the slowest of the others takes {statistics.mean(ratios):.2f} times "
        f"as long (standard error {error:.2f}, pairs from {min(ratios):.2f} to {max(ratios):.2f})."
    )


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="500-3000")
    parser.add_argument("--only", choices=[*GATES_S, "churn"], help="run one experiment")
    parser.add_argument("--gates", type=float, nargs="+", help="seconds after the storm")
    parser.add_argument(
        "--coarse", choices=MODES, nargs="+", default=MODES, help="coarse summaries"
    )
    parser.add_argument("--repeats", type=int, default=8, help="pairs of churn drills")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    for drill in [args.only] if args.only else [*GATES_S, "churn"]:
        print(f"\n{drill}: {args.areas} areas, seed {args.seed}\n")
        with tempfile.TemporaryDirectory() as scratch:
            fleet, out = Path(scratch, "fleet"), Path(scratch, "out")
            flexgate.generate(
                fleet, areas=args.areas, seed=args.seed, buses=args.buses, drill=drill
            )
            if drill == "churn":
                churn(flexgate, fleet, out, args.repeats)
            else:
                move_gate(flexgate, fleet, out, args.gates or GATES_S[drill], args.coarse)


if __name__ == "__main__":
    main()
