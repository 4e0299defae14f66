#!/usr/bin/env python3
"""Says where each cycle's time went in a `flexgate spread`, as Markdown tables.

RECORDS has a folder for each machine, with what `machine_record.py` wrote there. A machine with
no calls of an area or a scheduler, and that didn't conduct, is taken for a replica's.
"""

import argparse
import json
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np

Row = dict[str, Any]
BUSY = ["computing", "sending", "disk", "stolen"]
TICKS_PER_S = 100


@dataclass
class Machine:
    name: str
    calls: list[Row]
    load: list[Row]
    cores: int
    summary_s: float

    @property
    def role(self) -> str:
        ops = {it.get("op") for it in self.calls}
        roles = {"event": "conductor", "submit": "areas"}
        roles |= dict.fromkeys(["deliver", "publish", "close"], "scheduler")
        return next((role for op, role in roles.items() if op in ops), "replica")

    def answered(self, op: str, since: float, until: float) -> list[Row]:
        own = (it for it in self.calls if it.get("op") == op and it.get("outcome") == "ok")
        return [it for it in own if since <= it["answered"] <= until]

    def steps(self, since: float, until: float) -> list[tuple[float, Row]]:
        """The middle of each sample's span, and what was used in it."""
        return [
            ((a["at"] + b["at"]) / 2, {key: b[key] - a[key] for key in a})
            for a, b in pairwise(self.load)
            if since <= (a["at"] + b["at"]) / 2 < until
        ]

    def cpu_s(self, since: float, until: float, on: str = "computing") -> float:
        return float(sum(it[on] for _, it in self.steps(since, until))) / TICKS_PER_S


@dataclass
class Phase:
    name: str
    began: float
    ends: dict[str, float]
    calls: list[Row]
    awaited: str

    def mark(self, share: float) -> float:
        """When that share of the machines had finished."""
        return float(np.quantile(list(self.ends.values()), share, method="inverted_cdf"))


def read(folder: Path) -> Machine:
    speed = json.loads((folder / "speed.json").read_text())
    load = [json.loads(it) for it in (folder / "load.jsonl").read_text().split("\n")[:-1]]
    return Machine(folder.name, json.loads((folder / "calls.json").read_text()), load, **speed)


def shares(machines: list[Machine], phase: Phase) -> str:
    """Of the cores' time until nine tenths of the machines had finished."""
    ticks: Counter[str] = Counter()
    most: Counter[str] = Counter()
    for machine in machines:
        asking = [(it["sent"], it["answered"]) for it in phase.calls if it["on"] == machine.name]
        steps = machine.steps(phase.began, phase.mark(0.9))
        for at, used in steps:
            ticks.update({key: used[key] for key in BUSY})
            if machine.role != "areas":
                ticks["idle"] += used["idle"]
            elif at > phase.ends.get(machine.name, at):
                ticks["waiting for other machines"] += used["idle"]
            elif any(sent <= at <= answered for sent, answered in asking):
                ticks["waiting for the registry"] += used["idle"]
            else:
                ticks[f"waiting for {phase.awaited}"] += used["idle"]
        span = sum(used["at"] for _, used in steps) or 1
        for key in "bytes_in", "bytes_out", "disk_ms":
            most[key] = max(most[key], round(sum(used[key] for _, used in steps) / span))
    whole = ticks.total() or 1
    parts = [f"{key} {count / whole:.0%}" for key, count in ticks.items() if count > whole / 200]
    link = max(most["bytes_in"], most["bytes_out"]) * 8 / 1e6
    return f"{', '.join(parts)}; busiest link {link:.0f} Mbit/s, disk {most['disk_ms'] / 1e3:.0%}"


def phases(machines: list[Machine], cycle: int, opened: float) -> list[Phase]:
    every = [it for machine in machines for it in machine.calls]
    gate = min(it["sent"] for it in every if it.get("op") == "close" and it["cycle"] == cycle)
    storm = [it["sent"] for it in every if it.get("event") == "weather"]
    began = min((it for it in storm if opened <= it <= gate), default=opened)
    offers = [it for it in every if it.get("op") == "publish" and it["cycle"] == cycle]
    won = min((it for it in offers if it.get("outcome") == "ok"), key=lambda it: it["answered"])

    def of_areas(name: str, op: str, since: float, until: float, awaited: str) -> Phase:
        first: dict[str, Row] = {}
        for machine in machines:
            found = [it | {"on": machine.name} for it in machine.answered(op, since, until)]
            for call in found:
                if op == "submit" or call.get("schedule_id") == won["schedule_id"]:
                    first.setdefault(f"{call['area']} {op == 'submit' and call['sent']}", call)
        ends: dict[str, float] = {}
        for call in first.values():
            ends[call["on"]] = max(call["answered"], ends.get(call["on"], 0))
        return Phase(
            name,
            since,
            ends or {"": since},
            [] if op == "receive" else list(first.values()),
            awaited,
        )

    results = of_areas("results", "report", won["sent"], np.inf, "the schedule")
    results.began = won["answered"]
    return [
        of_areas("summaries", "submit", began, gate, "input"),
        Phase("solve", gate, {"": won["sent"]}, [], "the schedule"),
        Phase("publishing", won["sent"], {"": won["answered"]}, [], "the schedule"),
        results,
    ]


def print_cycle(machines: list[Machine], cycle: int, found: list[Phase]) -> None:
    began, roles = found[0].began, ["areas", "replica", "scheduler"]
    print(f"\n### Cycle {cycle}: {found[-1].mark(1) - began:.1f} s\n")
    print(f"| phase | began | half | 90% | last | a call: p50, p99 | {' | '.join(roles)} |")
    print("| --- " * 9 + "|")
    for phase in found:
        cells = [f"{it - began:.1f}" for it in [phase.began, *map(phase.mark, [0.5, 0.9, 1])]]
        waits = [it["answered"] - it["sent"] for it in phase.calls]
        cells.append(", ".join(f"{np.quantile(waits, it):.2f}" for it in [0.5, 0.99] if waits))
        cells += [shares([it for it in machines if it.role == role], phase) for role in roles]
        print(f"| {phase.name} | {' | '.join(cells)} |")
    edges = [it for it in machines if it.role == "areas"]
    usual_s = np.median([it.summary_s for it in edges])
    for phase in filter(lambda it: it.calls, found):
        ran = [it for it in edges if it.name in phase.ends]
        used = {it.name: it.cpu_s(phase.began, phase.ends[it.name]) for it in ran}
        work = {it.name: used[it.name] * usual_s / it.summary_s for it in ran}
        rate = sum(it.cores * usual_s / it.summary_s for it in ran)
        print(f"\n{phase.name}: {sum(used.values()):.0f} CPU-s,", end=" ")
        print(f"or {sum(work.values()) / rate:.1f} s if shared evenly. The last machines:")
        for it in sorted(ran, key=lambda it: -phase.ends[it.name])[:3]:
            took = phase.ends[it.name] - phase.began
            stolen = it.cpu_s(phase.began, phase.ends[it.name], "stolen") / it.cores / took
            print(
                f"- {it.name}: {took:.1f} s, {used[it.name] / it.cores / took:.0%} busy, "
                f"{stolen:.0%} stolen, {usual_s / it.summary_s:.2f} of the usual speed, "
                f"{work[it.name] / np.median(list(work.values())):.2f} of the usual work"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path)
    folders = sorted(it.parent for it in parser.parse_args().records.glob("*/calls.json"))
    machines = list(map(read, folders))
    every = [it for machine in machines for it in machine.calls if it.get("outcome") == "ok"]
    opened = min(it["sent"] for it in every if it.get("op") == "withdraw")
    for cycle in sorted({it["cycle"] for it in every if it.get("op") == "publish"}):
        found = phases(machines, cycle, opened)
        print_cycle(machines, cycle, found)
        opened = found[-1].began


if __name__ == "__main__":
    main()
