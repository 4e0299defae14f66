#!/usr/bin/env python3
"""Times a pool's storms with a slow machine and a dead one, a takeover and a rolling restart.

Each machine gets `--cores` of its own, and the exchange and the control system get the rest.
It needs the Python packages of `tests/bugs`.
"""

import importlib
import os
import statistics
import subprocess
import sys
import threading
import time
from collections import Counter
from itertools import count
from pathlib import Path
from typing import Any

from drills import ROOT, Flexgate, arguments

COARSE, FULL, UNCERTIFIED = 1, 2, 4
# The version of an area that can make no summary.
NONE = 0
REST_S = 20
CASES = ["idle", "late_machine", "slow_machine", "loss", "rolling_restart"]
# Stops a machine for that share of every 200 ms, as a host that takes its cores would.
# Each stop wakes every thread, so more frequent ones would take far more than their share.
THIEF = """
import os, signal, sys, time
machine, share = int(sys.argv[1]), float(sys.argv[2])
signal.signal(signal.SIGTERM, lambda *_: (os.killpg(machine, signal.SIGCONT), sys.exit()))
while True:
    os.killpg(machine, signal.SIGSTOP)
    time.sleep(0.2 * share)
    os.killpg(machine, signal.SIGCONT)
    time.sleep(0.2 * (1 - share))
"""


class Bench:
    def __init__(self, machines: int, areas: int, buses: str, cores: int) -> None:
        sys.path.append(str(ROOT / "tests/bugs"))
        harness = importlib.import_module("harness.pool")
        self.formats = importlib.import_module("harness.formats")
        harness.Pool.STEP_S = harness.Pool.COMMAND_S = 600
        # Outputs that are over 15 minutes off are the least urgent, and stay so for a whole run.
        harness.Pool.PERIODS_AHEAD = 3
        free = sorted(os.sched_getaffinity(0))
        own = {f"m{n + 1}": free[n * cores : (n + 1) * cores] for n in range(machines)}
        os.sched_setaffinity(0, free[machines * cores :] or free)
        pinned = {name: ",".join(map(str, it or free)) for name, it in own.items()}
        self.cpus = {f"cpu{core}" for it in own.values() for core in it or free}
        self.pool: Any = harness.Pool(machines, areas, buses, pinned)
        print(f"the three commands of enrolment: {self.pool.enrolled_in_s:.0f} s")
        self.storms = count(1)
        began = time.monotonic()
        self.pool.start(*self.pool.machines)
        self.settle()
        print(f"from folders to summaries and standbys: {time.monotonic() - began:.0f} s")
        print(f"  the machines run {self.shares()}")
        self.follower: Any = harness.Follower(self.pool)

    def settle(self) -> None:
        def is_settled() -> bool:
            time.sleep(0.3)
            areas = self.pool.state_of()["areas"].values()
            ready = sum(it["state"] == "running" and it["has_standby"] for it in areas)
            return bool(ready == len(self.pool.areas))

        self.pool.expect("standbys", is_settled)
        self.await_summaries({})

    def versions(self) -> dict[str, int]:
        """Of each area that has a full summary, or that can make none."""
        return {
            it.area: it.basis.summary.version or NONE
            for it in self.pool.overview().areas
            if it.basis.summary.quality == FULL or it.basis.reason == UNCERTIFIED
        }

    def await_summaries(self, before: dict[str, int]) -> dict[str, float]:
        """When each area had one above those."""
        saved: dict[str, float] = {}

        def look() -> bool:
            for area, version in self.versions().items():
                if version > before.get(area, -1) or version == NONE:
                    saved.setdefault(area, time.monotonic())
            return len(saved) == len(self.pool.areas)

        self.pool.expect("summaries", look)
        return saved

    def weather(self) -> bytes:
        factor, files = 1 - 0.004 * next(self.storms), {}
        for area in self.pool.areas:
            forecast = self.pool.dated(self.pool.fleet / "areas" / area / "profiles.csv")
            files[area] = {"profiles.csv": self.formats.scaled_profiles(forecast, factor)}
        return bytes(self.pool.pack(files))

    def rest(self) -> None:
        """Until the machines have ended what follows a storm or a gate."""

        def ticks() -> list[int]:
            rows = (it.split() for it in Path("/proc/stat").read_text().splitlines())
            own = [list(map(int, it[1:9])) for it in rows if it[0] in self.cpus]
            return list(map(sum, zip(*own, strict=True)))

        def busy() -> float:
            before = ticks()
            time.sleep(1)
            spent = [now - then for now, then in zip(ticks(), before, strict=True)]
            return 1 - (spent[3] + spent[4]) / sum(spent)

        for _ in range(REST_S):
            # Sixty idle copies take a third of a core.
            if busy() < 0.5:
                return

    def storm(self, name: str) -> float:
        tar, areas = self.weather(), self.pool.state_of()["areas"]
        self.rest()
        before, began = self.versions(), time.monotonic()
        used = self.machines_cpu_s()

        def send() -> None:
            codes = Counter(it["code"] for it in self.pool.post(tar))
            print(f"  its answers after {time.monotonic() - began:.1f} s: {dict(codes)}")

        sending = threading.Thread(target=send)
        sending.start()
        ends: dict[str, float] = {}
        for area, at in self.await_summaries(before).items():
            machine = areas[area]["active"]
            ends[machine] = max(ends.get(machine, 0), at - began)
        sending.join()
        slowest, median = max(ends.values()), statistics.median(ends.values())
        print(
            f"{name}: slowest {slowest:.1f} s, median {median:.1f} s, ratio {slowest / median:.2f}"
        )
        print(f"  the machines now run {self.shares()}")
        print(f"  `flexgate areas` took {self.machines_cpu_s() - used:.2f} CPU-s of it")
        return slowest

    def machines_cpu_s(self) -> float:
        """Of the machines' own processes."""
        pids = (it.pid for name, it in self.pool.running.items() if name in self.pool.machines)
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)

    def shares(self) -> list[int]:
        return [it["active"] for it in self.pool.state_of()["machines"].values()]

    def idle(self) -> None:
        self.rest()
        used = self.machines_cpu_s()
        time.sleep(10)
        each = 100 * (self.machines_cpu_s() - used) / len(self.pool.areas)
        print(f"idle: `flexgate areas` takes {each:.2f} ms a second for each area")

    def late_machine(self) -> None:
        """One comes back when its areas have been taken over, and nobody gives an order."""
        late = self.pool.machines[-1]
        self.pool.stop(late)
        time.sleep(12)
        self.pool.start(late)
        self.settle()
        time.sleep(20)
        self.settle()
        print(f"20 s after a machine is back, they run {self.shares()}")
        self.storm("a machine came back")

    def balance(self) -> None:
        self.rest()
        began, moved = time.monotonic(), self.pool.pool(self.pool.any_machine(), "balance").stdout
        print(f"  {moved.strip()}, in {time.monotonic() - began:.0f} s")
        self.settle()

    def gate(self) -> int:
        """Returns how many areas had no summary."""
        lacking = sum(not it.basis.HasField("summary") for it in self.pool.overview().areas)
        cycle = self.pool.gate()
        self.pool.expect(
            "results", lambda: all(cycle in self.pool.results(it) for it in self.pool.areas)
        )
        return lacking

    def slow_machine(self) -> None:
        machine = self.pool.running[self.pool.machines[-1]].pid
        with subprocess.Popen([sys.executable, "-c", THIEF, str(machine), "0.4"]) as thief:
            try:
                self.storm("one at 60%, placed as before")
                self.storm("one at 60%, once more")
                self.balance()
                self.storm("one at 60%, balanced")
            finally:
                thief.terminate()
        self.balance()

    def loss(self) -> None:
        whole, dead = self.storm("all machines"), self.pool.machines[-1]
        areas = [name for name, it in self.pool.state_of()["areas"].items() if it["active"] == dead]
        tar, before = self.weather(), self.versions()
        self.rest()
        self.pool.post(tar)
        self.pool.stop(dead)
        died = time.monotonic()
        time.sleep(12)
        at_gate = self.pool.overview().areas
        lacking = sum(not it.basis.HasField("summary") for it in at_gate)
        coarse = sum(it.basis.summary.quality == COARSE for it in at_gate)
        self.await_summaries(before)
        moved = [self.follower.moved_at.get(it, 0) - died for it in areas]
        late = sum(it < 0 for it in moved)
        print(
            f"a loss in a storm: outputs after {max(moved):.1f} s, none for {late} of {len(areas)}"
        )
        print(f"  12 s after it, {lacking} had no summary, and {coarse} a coarse one")
        print(f"  against all machines: {self.storm('one dead') / whole:.2f}")
        self.pool.start(dead)
        self.settle()
        self.balance()

    def rolling_restart(self) -> None:
        self.gate()
        self.await_summaries({})
        usual, lacking = len(self.pool.areas) - len(self.with_summaries()), 0
        self.follower.gaps.clear()
        began = time.monotonic()
        for number, machine in enumerate(self.pool.machines):
            self.pool.pool(machine, "drain")
            self.pool.stop(machine)
            if number % 2:
                lacking += self.gate() - usual
            self.pool.start(machine)
            self.settle()
            self.pool.pool(machine, "resume")
        gaps = len(self.follower.gaps) + len(self.follower.breaches)
        print(f"restarts: {time.monotonic() - began:.0f} s, {lacking} on fallback, {gaps} gaps")

    def with_summaries(self) -> list[str]:
        return [it.area for it in self.pool.overview().areas if it.basis.HasField("summary")]


def main() -> None:
    parser = arguments(__doc__, areas=240, buses="500-3000")
    parser.add_argument("--machines", type=int, default=8, help="machines in the pool")
    parser.add_argument("--cores", type=int, default=3, help="cores for each")
    parser.add_argument("--set-up-only", action="store_true", help="stop once every area runs")
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}")
    args = parser.parse_args()
    os.environ["FLEXGATE"] = str(Flexgate(args.flexgate).program)
    bench = Bench(args.machines, args.areas, args.buses, args.cores)
    if args.set_up_only:
        return
    bench.gate()
    bench.storm("as it placed itself")
    for case in args.cases or CASES:
        getattr(bench, case)()


if __name__ == "__main__":
    main()
