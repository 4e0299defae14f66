#!/usr/bin/env python3
"""Times the optimiser on a generated fleet's real summaries, with no cluster.

`bench/savings.py` puts Ipopt beside it, on a fleet small enough for Ipopt.
"""

import os
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from drills import ROOT, Flexgate, arguments

REPLAY = ["cargo", "run", "--quiet", "--release", "-p", "flexgate-scheduler", "--example", "replay"]


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="500-3000")
    parser.add_argument("--transmission", type=Path, help="a MATPOWER case to try as well")
    parser.add_argument("--repeats", type=int, default=5, help="solves on each grid")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    grids: dict[str, dict[str, Path]] = {"generated": {}}
    if args.transmission:
        grids[args.transmission.stem] = {"transmission": args.transmission}
    with tempfile.TemporaryDirectory() as scratch:
        summaries = Path(scratch, "summaries")
        for name, options in grids.items():
            fleet = Path(scratch, name)
            flexgate.generate(fleet, areas=args.areas, seed=args.seed, buses=args.buses, **options)

        def summarise(area: Path) -> None:
            command = [
                str(flexgate.program),
                "summarize",
                str(area),
                f"--out={summaries}/{area.name}",
            ]
            subprocess.run([*command, "--threads=1"], check=True, stdout=subprocess.DEVNULL)

        # A seed gives the same areas on any grid.
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(summarise, Path(scratch, "generated", "areas").iterdir()))
        for name in grids:
            print(f"On the {name} grid:", flush=True)
            paths = [str(Path(scratch, name)), str(summaries), f"--repeats={args.repeats}"]
            subprocess.run([*REPLAY, "--", *paths], cwd=ROOT, check=True)


if __name__ == "__main__":
    main()
