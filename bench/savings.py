#!/usr/bin/env python3
"""Compares a drill's savings with Ipopt's, over the same summaries and over every network.

The first shows how near the scheduler is to optimal. The second shows what summaries cost.
Needs `pip install casadi numpy`.
"""

import json
import tempfile
from pathlib import Path

from central import Program
from drills import Flexgate, arguments, write_events


def compare(flexgate: Flexgate, fleet: Path, out: Path) -> str:
    write_events(fleet, [["0", "gate", "", "ready"]])
    cycle = flexgate.drill(fleet, out, "--export")["cycles"][0]
    summaries = {
        path.parent.name: json.loads(path.read_text()) for path in out.glob("summaries/*/*.json")
    }
    savings = cycle["cost_on_plan"] - cycle["cost"]
    cells = [f"{savings:.1f}", f"{cycle['cost_on_plan'] - cycle['cost_lower_bound']:.1f}"]
    cells.append(f"{cycle['gate_to_published_s']:.2f}")
    for sees_networks in [False, True]:
        program = Program()
        program.add_fleet(fleet, summaries, sees_networks)
        answer = program.solve()
        best, seconds = program.solve(on_plan=True).cost - answer.cost, answer.seconds
        cells += [f"{best:.1f}", f"{savings / best:.2%}", f"{seconds:.0f}"]
    return " | ".join(cells)


def main() -> None:
    parser = arguments(__doc__, areas=3, buses="30-40")
    parser.add_argument("--fleets", type=int, default=3, help="fleets, with consecutive seeds")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    print("| seed | savings | bound | s | Ipopt on summaries | kept | s | on networks | kept | s |")
    print("| --- " * 10 + "|")
    for seed in range(args.seed, args.seed + args.fleets):
        with tempfile.TemporaryDirectory() as scratch:
            fleet = Path(scratch, "fleet")
            flexgate.generate(fleet, areas=args.areas, seed=seed, buses=args.buses, mix="plain")
            print(f"| {seed} | {compare(flexgate, fleet, Path(scratch, 'out'))} |", flush=True)


if __name__ == "__main__":
    main()
