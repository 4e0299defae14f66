#!/usr/bin/env python3
"""Says what happened at each gate of a day of `national_host.py`, as Markdown tables.

RECORDS has a folder for each machine, with what `collect` wrote there. With --join, it also puts
their histories together in that folder, for `flexgate recheck` beside the read-back's files.
"""

import argparse
import gzip
import json
import re
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Row = dict[str, Any]


def print_table(rows: list[Row]) -> None:
    print(f"\n| {' | '.join(rows[0])} |\n{'| --- ' * len(rows[0])}|")
    for row in rows:
        print(f"| {' | '.join(map(str, row.values()))} |")


def without_news(calls: dict[str, list[Row]], gates: list[float]) -> list[Row]:
    """A forecast or a switch excuses one withdrawal. Starts are left out."""
    ends = defaultdict(set)
    for submit in calls["submit"]:
        for tie in submit.get("ties", {}):
            ends[tie].add(submit["area"])
    news = [(it["sent"], it["target"]) for it in calls["event"]]
    news += [(it["sent"], area) for it in calls["switch"] for area in ends[it["tie"]]]
    excuses = Counter((area, sum(gate < at for gate in gates)) for at, area in news)
    found = []
    for call in sorted(calls["withdraw"], key=lambda it: it["sent"]):
        if "start" not in call and call.get("outcome") == "ok":
            key = call["area"], sum(gate < call["sent"] for gate in gates)
            excuses[key] -= 1
            found += [call] * (excuses[key] < 0)
    return found


def gate_rows(calls: dict[str, list[Row]]) -> list[Row]:
    done = {op: [it for it in own if it.get("outcome") == "ok"] for op, own in calls.items()}
    # A scheduler that dies as it publishes has no answer, so the areas say what was published.
    received: dict[int, dict[str, Row]] = defaultdict(dict)
    for call in sorted(done["receive"], key=lambda it: -it["answered"]):
        if call.get("schedule_id"):
            received[call["cycle"]][call["area"]] = call
    published = {n: min(it["answered"] for it in own.values()) for n, own in received.items()}
    needless, rows, opened = without_news(calls, list(published.values())), [], 0.0
    for cycle in sorted({it["cycle"] for it in calls["close"]}):
        gate = min(it["sent"] for it in calls["close"] if it["cycle"] == cycle)
        parts, end = received[cycle].values(), published.get(cycle, gate)
        ids, results = {it["schedule_id"] for it in parts}, {}
        for call in sorted(done.get("report", []), key=lambda it: -it["answered"]):
            results.update({call["area"]: call} if call["schedule_id"] in ids else {})
        last = max((it["answered"] for it in results.values()), default=gate)
        late = [it for it in calls["withdraw"] if gate < it["sent"] < end and "start" not in it]
        rows.append(
            {
                "cycle": cycle,
                "published, s after the gate": f"{end - gate:.1f}" if parts else "never",
                "last result": f"{last - gate:.1f}",
                "results": len(results),
                "not passed": sum(it["result"] != "passed" for it in results.values()),
                "on fallback": sum(it.get("version") is None for it in parts),
                "withdrawals without news": sum(opened < it["sent"] <= end for it in needless),
                "withdrawals after the gate": len(late),
            }
        )
        opened = end
    return rows


def schedule_rows(folders: list[Path]) -> list[Row]:
    """What the scheduler that published each said of it."""
    log = "".join((it / "processes.log").read_text(errors="replace") for it in folders)
    rows = {}
    for cycle, line in re.findall(r"gate: published cycle=(\d+)(.*)", log):
        said = dict(re.findall(r"(\w+)(?:=|: )([^ ,]+)", line))
        cost, plan, bound = (float(said[f"cost{it}"]) for it in ("", "_on_plan", "_lower_bound"))
        short = re.findall(rf"falls short: it (.*) cycle={cycle}\b", log)
        unsecured = re.findall(r"not secure against (\d+)", " ".join(short))
        others = (" ".join(re.split(r"\d|:", it)[0].split()) for it in short)
        rows[int(cycle)] = {
            "cycle": cycle,
            "ending": said["ending"],
            "went on from a rehearsal": said["is_resumed"],
            "cost": f"{cost:.0f}",
            "savings": f"{plan - cost:.0f}",
            "proved": f"{(plan - cost) / ((plan - bound) or 1):.2%}",
            "contingencies not secured": max(map(int, unsecured), default=0),
            "it also": "; ".join(sorted({it for it in others if "not secure" not in it})),
        }
    return [rows[it] for it in sorted(rows)]


def machine_rows(folders: list[Path]) -> list[Row]:
    rows = []
    for folder in folders:
        weighed = [json.loads(it) for it in (folder / "memory.jsonl").read_text().splitlines()]
        load = [json.loads(it) for it in (folder / "load.jsonl").read_text().split("\n")[:-1]]
        spans = zip(load, load[25:], strict=False)
        packets = [(b["packets_in"] - a["packets_in"]) / (b["at"] - a["at"]) for a, b in spans]
        peaks = {key: max(it.get(key, 0) for it in weighed) for key in ("registry", "scheduler")}
        if any(peaks.values()):
            rows.append(
                {
                    "machine": folder.name,
                    "runs a": max(peaks, key=peaks.__getitem__),
                    "peak private MiB": max(peaks.values()),
                    "most packets in, a second": round(max(packets)),
                    "leaders seen": (folder / "processes.log").read_text().count("a new leader"),
                }
            )
    return rows


def join(folders: list[Path], out: Path) -> None:
    """An area of a pool has a history on each machine that has run it."""
    (out / "history").mkdir(parents=True)
    for folder in folders:
        with gzip.open(folder / "history.jsonl.gz", "rt") as history:
            for name, lines in map(json.loads, history):
                with (out / "history" / name).open("a") as joined:
                    joined.writelines(json.dumps(it) + "\n" for it in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path)
    parser.add_argument("--join", type=Path, metavar="FOLDER")
    args = parser.parse_args()
    folders = sorted(it.parent for it in args.records.glob("*/calls.json"))
    calls = defaultdict(list)
    for folder in folders:
        for call in json.loads((folder / "calls.json").read_text()):
            calls[call.get("op")].append(call)
    print_table(machine_rows(folders))
    if any(it.get("outcome") == "ok" for it in calls["receive"]):
        print_table(gate_rows(calls))
        print_table(schedule_rows(folders))
    if args.join:
        join(folders, args.join)


if __name__ == "__main__":
    main()
