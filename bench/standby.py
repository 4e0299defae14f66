#!/usr/bin/env python3
"""Strikes an operator's active machine in the middle of a storm, and prints each drill's report.

`alone` and `paired` play no fault. The difference in `area`'s CPU time is a standby's cost.
"""

import re
import subprocess
import tempfile
from pathlib import Path

from drills import Flexgate, arguments

READY = ["0,gate,,ready"]


def loss(fault: str) -> list[str]:
    return [f"2,{fault},op01@1,20", "32,gate,,"]


CASES = {
    "alone": READY,
    "paired": ["0,clock,op01@2,0", *READY],
    "election": ["0,clock,op01@2,0", "1,kill,leader,5", "8,pause,leader,12", "20,gate,,ready"],
    **{fault: loss(fault) for fault in ["kill", "pause", "cut", "wipe"]},
    "handover": ["2,handover,op01@1,", "2,gate,,ready"],
}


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
            print(f"== {case}", flush=True)
            events.write_text("\n".join([*storm, *CASES[case], ""]))
            subprocess.run([flexgate.program, "drill", fleet, "--replicas", "3"], check=True)


if __name__ == "__main__":
    main()
