"""Where the processors' time goes in each phase of a drill, from the kernel's own counters."""

import os
import threading
import time
from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from typing import Self

from drills import read_lines

EVERY_S = 0.05
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# Reading 380 areas' counters would disturb them, so theirs is what these leave.
ROLES = ["registry", "scheduler", "drill"]

Counters = dict[str, float]


class Timeline:
    """Samples the counters while it is entered."""

    def __init__(self, out: Path) -> None:
        self.out = out
        self.samples: list[tuple[int, Counters]] = []
        self.roles: dict[str, str] = {}
        self.is_over = threading.Event()
        self.thread = threading.Thread(target=self.sample)

    def __enter__(self) -> Self:
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_over.set()
        self.thread.join()

    def sample(self) -> None:
        has_all = False
        while not self.is_over.wait(EVERY_S):
            if not has_all:
                # Areas save their first summaries long after the others have started.
                has_all = any(self.out.glob("cluster/area-*/state/proofs"))
                self.find_roles()
            self.samples.append((time.time_ns(), self.counters()))

    def find_roles(self) -> None:
        for file in Path("/proc").glob("[0-9]*/cmdline"):
            words = read(file).split("\0")
            if any(str(self.out) in word for word in words):
                for role in set(ROLES) & set(words):
                    self.roles[file.parent.name] = role

    def counters(self) -> Counters:
        counters: Counters = defaultdict(float)
        cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        for name, *ticks in map(str.split, read(Path("/proc/stat")).splitlines()):
            if name in cores:
                user, nice, system, idle, disk, irq, soft, stolen = map(int, ticks[:8])
                counters["areas"] += TICK_S * (user + nice + system + irq + soft)
                counters["kernel"] += TICK_S * (system + irq + soft)
                counters["idle"] += TICK_S * (idle + disk)
                counters["stolen"] += TICK_S * stolen
        for process, role in self.roles.items():
            fields = read(Path("/proc", process, "stat")).rpartition(")")[2].split()
            used = TICK_S * sum(map(int, fields[11:13]))
            counters[role] += used
            counters["areas"] -= used
        return counters

    def at(self, time_ns: int, name: str) -> float:
        place = min(bisect(self.samples, time_ns, key=lambda it: it[0]), len(self.samples) - 1)
        (start, before), (end, after) = self.samples[place - 1 : place + 1]
        return before[name] + (after[name] - before[name]) * (time_ns - start) / (end - start)

    def marks(self) -> list[tuple[int, str]]:
        """When the first weather came, and then when each phase ended."""
        history = self.out / "history"
        events = read_lines(history / "drill.jsonl")
        marks = [(min(it["at_ns"] for it in events if it.get("event") == "weather"), "")]
        marks += [(it["at_ns"], "summaries") for it in events if it.get("op") == "close"]
        answers: dict[tuple[str, int], list[int]] = defaultdict(list)
        for file in history.glob("area-*.jsonl"):
            calls: dict[str, str] = {}
            cycle = 0
            for line in read_lines(file):
                op = calls.setdefault(line["call"], line.get("op", ""))
                if line.get("outcome") == "ok":
                    cycle = line["cycle"] if op == "receive" else cycle
                    answers[op, cycle].append(line["at_ns"])
        marks += [(min(times), "solve") for (op, _), times in answers.items() if op == "receive"]
        marks += [(max(times), "results") for (op, _), times in answers.items() if op == "report"]
        return sorted(marks)

    def table(self) -> str:
        """Each phase's seconds, and then core-seconds. The kernel's are also among the roles'."""
        names, marks = ["areas", *ROLES, "idle", "stolen", "kernel"], self.marks()
        lines = [" ".join(["phase      wall", *(f"{name:>5}" for name in names)])]
        for (start, _), (end, phase) in pairwise(marks):
            used = [f"{self.at(end, it) - self.at(start, it):{max(len(it), 5)}.1f}" for it in names]
            lines.append(" ".join([f"{phase:9} {(end - start) / 1e9:5.2f}", *used]))
        return "\n".join(lines)


def read(file: Path) -> str:
    """Nothing, once its process has ended."""
    try:
        return file.read_text(errors="replace")
    except OSError:
        return ""
