#!/usr/bin/env python3
"""Times how soon c104's client has all of each area's outputs, and what that costs the gateway.

c104 is the areas' only control system. A trial's outputs run as soon as their result is in, so the
time counts from that. With --live it counts from the period's start, when all change at once.
"""

import importlib
import os
import re
import statistics
import sys
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

import c104
from drills import ROOT, Flexgate, arguments


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def reported_at(log: str, cycle: int) -> float:
    line = next(it for it in log.splitlines() if f"reported cycle={cycle} " in it)
    return datetime.fromisoformat(line.split()[0]).timestamp()


class Bench:
    def __init__(self, areas: int, buses: str, is_live: bool, k: int) -> None:
        sys.path.append(str(ROOT / "tests/bugs"))
        kind = importlib.import_module("harness.control_room").ControlRoom
        kind.BUSES, kind.STEP_S = buses, 300
        kind.settings = lambda _, name: "" if is_live or "scheduler" in name else "trial = true\n"
        self.room: Any = kind(areas, with_ties=False)
        self.is_live = is_live
        self.room.connect(settings=f"link.k = {k}")
        self.pid: int = self.room.running["gateway"].pid
        self.room.start(self.room.schedulers[0], *self.room.areas)
        self.part_cores()

    def part_cores(self) -> None:
        """The control room would have a machine of its own, and the gateway gets one core."""
        cores = sorted(os.sched_getaffinity(0))
        shares = {it.pid: cores[2:] or cores for it in self.room.running.values()}
        for pid, share in (shares | {os.getpid(): cores[:1], self.pid: cores[:2][-1:]}).items():
            for thread in os.listdir(f"/proc/{pid}/task"):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), share)

    def play(self, cycle: int) -> None:
        room, start = self.room, self.room.first_start + 900 * (cycle - 1)
        room.measure_all(is_sent=False)
        for station in room.source.stations:
            station.signal_initialized(c104.Coi.LOCAL_POWER_ON)
        room.expect(
            "inputs", lambda: all(room.shown(it, "bad_input") is False for it in room.areas)
        )
        room.wait_for_summaries()
        if self.is_live:
            room.gate()
            room.wait_for_summaries()
            room.jump_to(start - 15)
            time.sleep(14)
        began, used, own = time.time(), cpu_s(self.pid), time.process_time()
        if not self.is_live:
            room.gate()
        room.expect("outputs", lambda: all(room.shown(it, "cycle") == cycle for it in room.areas))
        took, used = time.time() - began, cpu_s(self.pid) - used
        own = time.process_time() - own

        delays, total = [], 0
        for area in room.areas:
            room.expect(f"{area}'s outputs", lambda area=area: room.follows(area, start))
            outputs = [room.points[area, *key] for key in room.orders(area)]
            at = max(it.processed_at for it in outputs).timestamp()
            due = start - room.offset_s if self.is_live else reported_at(room.log(area), cycle)
            delays.append(at - due)
            total += len(outputs)
        print(
            f"cycle {cycle}: {total} outputs, median {statistics.median(delays):.3f} s,"
            f" worst {max(delays):.3f} s; in {took:.1f} s,"
            f" the gateway used {used:.2f} s of CPU and c104 {own:.2f} s",
            flush=True,
        )

    def rest(self, seconds: int = 10) -> None:
        used = cpu_s(self.pid)
        time.sleep(seconds)
        peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.pid}/status").read_text())[0]
        lapses = self.room.log("gateway").count("it is offline")
        print(
            f"at rest: {(cpu_s(self.pid) - used) / seconds:.1%} of a core;"
            f" peak {int(peak) // 1024} MiB; an area was taken for dead {lapses} times",
            flush=True,
        )


def main() -> None:
    parser = arguments(__doc__, areas=70, buses="500-3000")
    parser.add_argument("--cycles", type=int, default=3, help="how many to time")
    parser.add_argument("--live", action="store_true", help="periods pass by the clock")
    parser.add_argument("--k", type=int, default=12, help="the gateway's window")
    args = parser.parse_args()
    os.environ["FLEXGATE"] = str(Flexgate(args.flexgate).program)
    bench = Bench(args.areas, args.buses, args.live, args.k)
    for cycle in range(1, args.cycles + 1):
        bench.play(cycle)
    bench.rest()


if __name__ == "__main__":
    main()
