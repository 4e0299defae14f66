#!/usr/bin/env python3
"""Times the main job: a weather storm through one gate, and then the next cycle.

It runs any release, with outputs written. What a release doesn't report is read from its files.
"""

import statistics
import tempfile
from pathlib import Path

from drills import Flexgate, Report, arguments, read_lines
from timeline import Timeline


def area_times(out: Path) -> tuple[list[float], list[float]]:
    """Every verification, and each area's wait from its last result to its first device outputs."""
    verifications, waits = [], []
    for history in (out / "history").glob("area-*.jsonl"):
        calls: dict[str, str] = {}
        received_ns = result_ns = 0
        for line in read_lines(history):
            op = calls.setdefault(line["call"], line.get("op", ""))
            if op == "receive" and "outcome" in line:
                received_ns = line["at_ns"]
            elif op == "report" and "outcome" in line:
                result_ns = line["at_ns"]
            elif op == "report":
                verifications.append((line["at_ns"] - received_ns) / 1e9)
        folder = out / "cluster" / history.stem / "outputs"
        files = [folder / name for name in ("now.csv", "devices.csv")]
        # Renaming a file sets its ctime. A drill that ends first leaves the last cycle's file.
        placed_ns = min((file.stat().st_ctime_ns for file in files if file.exists()), default=0)
        # A reading may have had them replaced since. Newer drills note each time.
        noted = history.with_suffix(".outputs")
        if noted.exists():
            times = map(int, noted.read_text().split())
            placed_ns = min((time for time in times if time > received_ns), default=0)
        if placed_ns > received_ns:
            waits.append(max(placed_ns - result_ns, 0) / 1e9)
    return verifications, waits


def describe(cycle: Report) -> str:
    saved = cycle["update_to_saved_s"]
    possible = cycle["cost_on_plan"] - cycle["cost_lower_bound"]
    kept = (cycle["cost_on_plan"] - cycle["cost"]) / possible
    return (
        f"cycle {cycle['cycle']}: "
        f"saved p50 {saved['p50']:.2f} p99 {saved['p99']:.2f} max {saved['max']:.2f} s, "
        f"slowest over median {saved['max'] / saved['p50']:.2f}; "
        f"gate to published {cycle['gate_to_published_s']:.2f} s, "
        f"to verified {cycle['gate_to_verified_s']:.2f} s; "
        f"{cycle['bytes_in'] / 1e6:.1f} MB in; {kept:.3%} of savings kept; "
        f"{cycle['on_fallback']} on fallback, {cycle['coarse']} coarse, "
        f"{cycle['verification_failed']} failed, overload {cycle['overload_mw']:.1f} MW"
    )


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="500-3000")
    parser.add_argument("--mix", default="realistic", help="the kinds of area, as for generate")
    parser.add_argument("--generator", type=Path, help="the program that writes the fleet")
    parser.add_argument("--fleet", type=Path, help="a fleet to use, or to write if it isn't there")
    parser.add_argument("--transmission", type=Path, help="a MATPOWER case to attach the areas to")
    parser.add_argument("--area-threads", type=int, help="if none, the drill's default")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    generator = Flexgate(args.generator) if args.generator else flexgate
    options = {"areas": args.areas, "seed": args.seed, "buses": args.buses, "mix": args.mix}
    options |= {"transmission": args.transmission} if args.transmission else {}
    flags = [f"--area-threads={args.area_threads}"] if args.area_threads else []
    with tempfile.TemporaryDirectory() as scratch:
        fleet, out = args.fleet or Path(scratch, "fleet"), Path(scratch, "out")
        if not fleet.exists():
            generator.generate(fleet, **options)
        with Timeline(out) as timeline:
            report = flexgate.drill(fleet, out, "--outputs", *flags)
        print(timeline.table())
        verifications, waits = area_times(out)
    for name, role in report["roles"].items():
        print(
            f"{name}: peak {role['peak_memory_mb']:.0f} MB, "
            f"{role['total_memory_mb']:.0f} MB and {role['cpu_s']:.0f} CPU s in all"
        )
    for cycle in report["cycles"]:
        print(describe(cycle))
    print(
        f"verification: median {statistics.median(verifications):.3f} s, "
        f"slowest {max(verifications):.3f} s"
    )
    print(
        f"last result to first outputs, for the {len(waits)} areas that wrote them in time: "
        f"median {statistics.median(waits or [0]):.3f} s, slowest {max(waits, default=0):.3f} s"
    )
    storm, following = (cycle["cycle_s"] for cycle in report["cycles"][:2])
    print(f"storm {storm:.2f} s, next cycle {following:.2f} s")


if __name__ == "__main__":
    main()
