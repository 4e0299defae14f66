#!/usr/bin/env python3
"""Records one machine's part in a `flexgate spread`, for `where_time_goes.py`.

    speed OUT FLEXGATE AREA   before the run: times one area's summary on every core at once
    load OUT [PROCESS]        until it is ended: samples the processors, links, disks and memory
    calls OUT HISTORY         afterwards: keeps the times of the calls, without their payloads

PROCESS names a program that carries the machine's traffic, such as a tunnel.
It needs only Python's own library.
"""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

SAMPLE_S, SAMPLES_A_WEIGHING = 0.2, 15
KEPT = ("op", "area", "cycle", "event", "target", "tie", "ties", "version", "start", "schedule_id")
KEPT_OF_ANSWERS = ("result", "outcome")


def speed(out: Path, flexgate: str, area: str) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        began = time.monotonic()
        command = [flexgate, "summarize", area, "--threads=1"]
        running = [
            subprocess.Popen([*command, f"--out={scratch}/{core}"], stdout=subprocess.DEVNULL)
            for core in os.sched_getaffinity(0)
        ]
        if any(it.wait() for it in running):
            raise SystemExit("the summary failed")
        found = {"cores": len(running), "summary_s": time.monotonic() - began}
    (out / "speed.json").write_text(json.dumps(found))


def _rows(file: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(file).read_text().splitlines()]


def _private_mib() -> Counter[str]:
    """Of this machine's `flexgate` processes, by their command."""
    found: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            program, command, *_ = (process / "cmdline").read_text().split("\0")
            if "flexgate" in program:
                _, resident, shared, *_ = map(int, (process / "statm").read_text().split())
                found[command] += (resident - shared) * os.sysconf("SC_PAGESIZE") >> 20
    return found


def load(out: Path, process: str | None = None) -> None:
    """Every figure is a running total: of ticks, bytes or milliseconds."""
    found = subprocess.run(["pgrep", "-x", process or "-"], capture_output=True, check=False)
    carriers = [f"/proc/{int(it)}/stat" for it in found.stdout.split()]
    with (
        (out / "load.jsonl").open("a", buffering=1) as file,
        (out / "memory.jsonl").open("a", buffering=1) as memory,
    ):
        for count in itertools.count():
            user, nice, system, idle, iowait, irq, softirq, steal = map(
                int, _rows("/proc/stat")[0][1:9]
            )
            carried = sum(int(tick) for it in carriers for tick in _rows(it)[0][13:15])
            links = [it for it in _rows("/proc/net/dev")[2:] if it[0] != "lo"]
            sample = {
                "at": time.time(),
                "computing": user + nice + system - carried,
                "sending": irq + softirq + carried,
                "disk": iowait,
                "stolen": steal,
                "idle": idle,
                "bytes_in": max(int(it[1]) for it in links),
                "bytes_out": max(int(it[9]) for it in links),
                "packets_in": max(int(it[2]) for it in links),
                "disk_ms": max(int(it[12]) for it in _rows("/proc/diskstats")),
            }
            print(json.dumps(sample), file=file)
            if count % SAMPLES_A_WEIGHING == 0:
                print(json.dumps({"at": sample["at"], **_private_mib()}), file=memory)
            time.sleep(SAMPLE_S)


def history_lines(file: Path) -> list[dict[str, Any]]:
    """Without what a power cut tore, or the claims that a waiting copy makes every second."""
    lines = []
    for text in file.read_text(errors="replace").splitlines():
        with suppress(ValueError):
            lines.append(json.loads(text.rpartition("\0")[2]))
    claims = {it["call"] for it in lines if it.get("op") == "withdraw" and "start" in it}
    refused = {it["call"] for it in lines if it.get("outcome") == "refused"} & claims
    return [it for it in lines if it["call"] not in refused]


def calls(out: Path, history: str) -> None:
    found: dict[str, dict[str, object]] = {}
    for file in Path(history).glob("*.jsonl"):
        for line in history_lines(file):
            call = found.setdefault(f"{file.name} {line['call']}", {})
            call["sent" if "op" in line else "answered"] = line["at_ns"] / 1e9
            call.update((key, line[key]) for key in KEPT + KEPT_OF_ANSWERS if key in line)
    kept = [it for it in found.values() if it.get("op") != "heartbeat"]
    (out / "calls.json").write_text(json.dumps(kept))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["speed", folder, program, sample_area]:
            speed(Path(folder), program, sample_area)
        case ["load", folder, *carrier]:
            load(Path(folder), *carrier)
        case ["calls", folder, records]:
            calls(Path(folder), records)
        case _:
            raise SystemExit(__doc__)
