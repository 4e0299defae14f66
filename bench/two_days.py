#!/usr/bin/env python3
"""Runs two days of cycles on unchanged forecasts, with noisy charge readings.

It fails unless every area passes every schedule under a full summary.
"""

import sys
import tempfile
from pathlib import Path

from drills import NOT_PASSED, Flexgate, arguments, write_events


def main() -> None:
    parser = arguments(__doc__, areas=6, buses="40-200")
    parser.add_argument("--mix", default="realistic", help="the kinds of area, as for generate")
    parser.add_argument("--cycles", type=int, default=192, help="how many gates")
    parser.add_argument("--noise", type=float, default=0.01, help="as a share of a store's range")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    with tempfile.TemporaryDirectory() as scratch:
        fleet = Path(scratch, "fleet")
        shape = {"areas": args.areas, "buses": args.buses, "mix": args.mix}
        flexgate.generate(fleet, seed=args.seed, cycles=args.cycles, **shape)
        write_events(fleet, [["0", "gate", "", "ready"]] * args.cycles)
        for settings in fleet.glob("areas/*/area.toml"):
            text = settings.read_text()
            if "forecast_error" not in text:
                settings.write_text(text + "[forecast_error]\nload = 0.02\nsolar = 0.05\n")
        flags = ["--replicas=3", "--area-threads=1", "--patience=30"]
        report = flexgate.drill(fleet, Path(scratch, "out"), f"--charge-noise={args.noise}", *flags)
    totals = {key: sum(cycle[key] for cycle in report["cycles"]) for key in NOT_PASSED}
    print(f"{len(report['cycles'])} cycles, {report['outputs_replayed']} sets of outputs replayed")
    print(", ".join(f"{key}: {count}" for key, count in totals.items()))
    if any(totals.values()):
        sys.exit(1)


if __name__ == "__main__":
    main()
