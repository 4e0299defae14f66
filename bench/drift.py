#!/usr/bin/env python3
"""Runs a day of cycles in a row, and shows whether time, memory and restarts stay flat.

A storm comes before every gate, and a replica and an area are restarted every twelfth cycle. The
batteries of a few areas are followed through the day from those areas' own outputs.
"""

import csv
import json
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from drills import Event, Flexgate, arguments, read_events, read_lines, write_events

STRETCH = 12
FOLLOWED = ["a001", "a002", "a003", "a004"]
RESTART = [
    ["0", "kill", "registry-1", "0"],
    ["0", "kill", "a005", "0"],
    ["0", "wait", "", "healed"],
]


class Watcher:
    """Looks at a running drill from outside."""

    def __init__(self, out: Path) -> None:
        self.out = out
        self.cycle = 0
        # By area and cycle: what each device gives in the period that is followed.
        self.followed: dict[str, dict[int, dict[str, float]]] = {area: {} for area in FOLLOWED}
        # By stretch and role: the most that any process held.
        self.memory_mb: dict[tuple[int, str], float] = defaultdict(float)

    def look(self) -> None:
        for area, cycles in self.followed.items():
            with suppress(FileNotFoundError):
                file = self.out / f"cluster/area-{area}/outputs/schedule.json"
                output: dict[str, Any] = json.loads(file.read_text())
                first = [power for power, _ in output["outputs"][0]] if output["outputs"] else []
                cycles[output["cycle"]] = dict(zip(output["devices"], first, strict=True))
                self.cycle = max(self.cycle, output["cycle"])
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                command = (process / "cmdline").read_text().split("\0")
                if len(command) > 3 and command[3].startswith(f"{self.out}/cluster"):
                    key = (max(self.cycle - 1, 0) // STRETCH, command[1])
                    held_mb = int((process / "statm").read_text().split()[1]) * 4096 / 1e6
                    self.memory_mb[key] = max(self.memory_mb[key], held_mb)


def with_restarts(events: list[Event]) -> list[Event]:
    rows, cycles = [], 0
    for event in events:
        rows.append(event)
        if event[1] == "wait":
            cycles += 1
            rows += RESTART if cycles % STRETCH == 0 else []
    return rows


def replica_restarts_s(out: Path) -> list[float]:
    """From each restart until it serves."""
    seconds: dict[int, float] = {}
    for probe in read_lines(out / "probes.jsonl"):
        if probe["replica"] == "registry-1" and probe["serving"]:
            started = probe["started_ns"]
            seconds.setdefault(started, (probe["answered_ns"] - started) / 1e9)
    return list(seconds.values())[1:]


def charges(devices: Path, cycles: dict[int, dict[str, float]]) -> list[float]:
    """Every battery's charge after every cycle, as a share of its capacity."""
    shares = []
    with devices.open() as file:
        batteries = [row for row in csv.DictReader(file) if row["kind"] == "battery"]
    # One behind an open tie belongs to the neighbour.
    for battery in (row for row in batteries if row["id"] in cycles[1]):
        share, efficiency = float(battery["soc"]), float(battery["efficiency"] or 1)
        for cycle in range(1, len(cycles) + 1):
            given = cycles[cycle][battery["id"]]
            drawn = given / efficiency if given > 0 else given * efficiency
            share -= drawn * 0.25 / float(battery["e_mwh"])
            shares.append(share)
    return shares


def main() -> None:
    parser = arguments(__doc__, areas=380, buses="500-3000")
    parser.add_argument("--cycles", type=int, default=96, help=f"a multiple of {STRETCH}")
    args = parser.parse_args()
    flexgate = Flexgate(args.flexgate)
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
        fleet, out = Path(scratch, "fleet"), Path(scratch, "out")
        flexgate.generate(
            fleet,
            areas=args.areas,
            seed=args.seed,
            buses=args.buses,
            cycles=args.cycles,
            drill="day",
        )
        write_events(fleet, with_restarts(read_events(fleet)))
        watcher = Watcher(out)
        drill = pool.submit(flexgate.drill, fleet, out)
        while not drill.done():
            watcher.look()
            time.sleep(0.1)
        cycles, restarts_s = drill.result()["cycles"], replica_restarts_s(out)
        shares = [
            share
            for area, followed in watcher.followed.items()
            for share in charges(fleet / "areas" / area / "devices.csv", followed)
        ]
    print("| cycles | median, s | fallback | failed | area, MB | replica, MB | restart, s |")
    print("| --- | --- | --- | --- | --- | --- | --- |")
    for stretch, restart_s in enumerate(restarts_s):
        own = cycles[stretch * STRETCH : (stretch + 1) * STRETCH]
        print(
            f"| {own[0]['cycle']} to {own[-1]['cycle']} "
            f"| {statistics.median(cycle['cycle_s'] for cycle in own):.2f} "
            f"| {sum(cycle['on_fallback'] for cycle in own)} "
            f"| {sum(cycle['verification_failed'] for cycle in own)} "
            f"| {watcher.memory_mb[stretch, 'area']:.0f} "
            f"| {watcher.memory_mb[stretch, 'registry']:.0f} | {restart_s:.2f} |"
        )
    print(f"batteries held from {min(shares):.6f} to {max(shares):.6f} of their capacity")


if __name__ == "__main__":
    main()
