#!/usr/bin/env python3
"""Strikes an operator's active machine in the middle of a storm, and prints a line for each drill.

`alone` and `paired` play no fault. The difference in `area`'s CPU time is a standby's cost.
`calm` is `paired`, followed by a cycle with no new weather.
"""

import re
import shutil
import tempfile
from pathlib import Path

from drills import Flexgate, Report, arguments, read_lines

READY = ["0,gate,,ready"]


def loss(fault: str) -> list[str]:
    return [f"2,{fault},op01@1,20", "32,gate,,"]


CASES = {
    "alone": READY,
    "paired": ["0,clock,op01@2,0", *READY],
    "calm": ["0,clock,op01@2,0", *READY, *READY],
    "election": ["0,clock,op01@2,0", "1,kill,leader,5", "8,pause,leader,12", "20,gate,,ready"],
    **{fault: loss(fault) for fault in ["kill", "pause", "cut", "wipe"]},
    "handover": ["2,handover,op01@1,", "2,gate,,ready"],
}


def describe(report: Report) -> str:
    last = report["cycles"][-1]
    parts = [f"cycle {cycle['cycle_s']:.1f} s" for cycle in report["cycles"][1:]]
    parts += [f"saved {last['update_to_saved_s']['max']:.1f} s"]
    parts += [f"{last[key]} {key}" for key in ["on_fallback", "coarse", "unverifiable"]]
    parts += [f"{name} {role['cpu_s']:.1f} CPU s" for name, role in report["roles"].items()]
    for moved in report.get("takeovers", []):
        parts.append(f"{moved['areas']} moved in {moved['slowest_s']:.1f} s, {moved['gaps']} gaps")
    return ", ".join(parts)


def explain_gaps(out: Path) -> None:
    """Prints why each copy of an area with a gap first withdrew its outputs, if it did."""
    file = out / "history/takeovers"
    for turn in read_lines(file) if file.exists() else []:
        for log in out.glob(f"cluster/area-{turn['area']}*/log") if turn["has_gap"] else []:
            if cause := re.search(r"are withdrawn.{0,110}", log.read_text()):
                print(f"  {log.parent.name}: {cause[0]}")


def main() -> None:
    parser = arguments(__doc__, areas=70, buses="500-3000")
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    with tempfile.TemporaryDirectory() as top:
        fleet = Path(top, "fleet")
        flexgate.generate(fleet, areas=args.areas, buses=args.buses, seed=args.seed, cycles=2)
        for file in fleet.glob("areas/*/area.toml"):
            file.write_text(re.sub(r"(?m)^operator = .*", 'operator = "op01"', file.read_text()))
        events = fleet / "events.csv"
        header, *rows = events.read_text().splitlines()
        # A first cycle gives the areas outputs to keep.
        storm = [header, *READY, "0,wait,,results", *(row for row in rows if ",weather," in row)]
        for case in args.cases or CASES:
            events.write_text("\n".join([*storm, *CASES[case], ""]))
            report = flexgate.drill(fleet, Path(top, case), "--replicas=3")
            print(f"{case}: {describe(report)}", flush=True)
            explain_gaps(Path(top, case))
            shutil.rmtree(Path(top, case))


if __name__ == "__main__":
    main()
