#!/usr/bin/env python3
"""Times the main job: a weather storm through one gate, and then the next cycle."""

import tempfile
from pathlib import Path

from drills import Flexgate, arguments


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="500-3000")
    parser.add_argument("--transmission", type=Path, help="a MATPOWER case to attach the areas to")
    parser.add_argument("--area-threads", type=int, help="if none, an even share of the cores")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    grid = {"transmission": args.transmission} if args.transmission else {}
    flags = [f"--area-threads={args.area_threads}"] if args.area_threads else []
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Path(scratch, "fleet")
        flexgate.generate(fleet, areas=args.areas, seed=args.seed, buses=args.buses, **grid)
        report = flexgate.drill(fleet, Path(scratch, "out"), *flags)
    for cycle in report["cycles"]:
        saved = cycle["update_to_saved_s"]
        possible = cycle["cost_on_plan"] - cycle["cost_lower_bound"]
        kept = (cycle["cost_on_plan"] - cycle["cost"]) / possible
        print(
            f"cycle {cycle['cycle']}: {cycle['cycle_s']:.2f} s; "
            f"saved p50 {saved['p50']:.2f} p99 {saved['p99']:.2f} max {saved['max']:.2f} s; "
            f"gate to published {cycle['gate_to_published_s']:.2f} s, "
            f"to verified {cycle['gate_to_verified_s']:.2f} s; "
            f"{cycle['bytes_in'] / 1e6:.1f} MB in; {kept:.3%} of savings kept; "
            f"{cycle['on_fallback']} on fallback, {cycle['verification_failed']} failed"
        )
    for name, role in report["roles"].items():
        print(
            f"{name}: peak {role['peak_memory_mb']:.0f} MB, "
            f"{role['total_memory_mb']:.0f} MB and {role['cpu_s']:.0f} CPU s in all"
        )


if __name__ == "__main__":
    main()
