#!/usr/bin/env python3
"""One machine's part in a day of `national_day.py`. docs/internals/national.md has the recipe.

    prepare         once, and copy RUN to every machine
    start HOST      the replicas' hosts first, then `form`, then the others. Again after a crash
    form            on one machine, which then conducts
    conduct         closes the gates that wait, and switches the ties
    balanced        on the conductor, once the pool is: lets it close the first gate
    await CYCLE S   returns S seconds after that cycle opened, to time a fault
    read-back       on the conductor, once the last results are in, for `flexgate recheck`
    collect         puts the machine's calls, logs and history in RECORDS
    stop            ends what `start` started

Machines don't talk to each other: each learns from the registry when a cycle opened. It runs the
`flexgate` on the PATH, which may be any release from 0.6.0, and needs only Python's own library.
"""

import argparse
import gzip
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import machine_record
import spread_pool
from many_machines import POOL, read_rows
from national_day import PLAN
from spread_pool import PERIOD

Json = dict[str, Any]
POOL_PORT, API_PORT = 7480, 7470
# A storm comes long after its cycle has opened, but a gate that waits is timed.
LOOKS_S, LAST_LOOKS_S = 2, 0.2
# With fewer areas than this left, the conductor looks again without waiting for its last answer.
NEARLY, LOOKS_AT_ONCE = 60, 4
WITNESSES, AT_ONCE = 20, 8
BALANCED = "balanced"


def unix(stamp: str) -> float:
    return datetime.fromisoformat(stamp).timestamp()


def sleep_until(at: float) -> None:
    time.sleep(max(0, at - time.time()))


def send(folder: Path, file: str, revision: int, content: bytes) -> None:
    """A numbered document, which outlasts a power cut once it has its marker."""
    name = file.replace(".", f"@{revision}.")
    for path, data in (folder / name, content), (folder / f"{name}.ready", b""):
        with path.open("wb", buffering=0) as written:
            written.write(data)
            os.fsync(written.fileno())


class Day:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.fleet, self.run, self.records = args.fleet, args.run, args.records
        self.plan = json.loads((self.fleet / PLAN).read_text())
        self.hosts = {it["process"]: it["host"] for it in read_rows(self.fleet / "hosts.csv")}
        self.admin = self.run / "cluster" / "admin"
        self.records.mkdir(parents=True, exist_ok=True)

    def spread(self, *words: str) -> list[str]:
        replicas = sum(it.startswith("registry-") for it in self.hosts)
        options = [f"--hosts={self.fleet}/hosts.csv", f"--out={self.run}", f"--replicas={replicas}"]
        return ["flexgate", "spread", str(self.fleet), *options, "--patience=1800", *words]

    def own(self, host: str) -> list[str]:
        return [name for name, at in self.hosts.items() if at == host and name != "areas"]

    def prepare(self) -> None:
        subprocess.run(self.spread("prepare"), check=True)
        config = (self.admin / "config.toml").read_text()
        recorded = config + 'history = "../../history/drill.jsonl"\n'
        (self.admin / "recorded.toml").write_text(recorded)
        # An area may read only itself, so its view of the cycle costs the registry little.
        area = min((self.fleet / "areas").iterdir()).name
        (self.admin / "glance.toml").write_text(config.replace('"keys"', f'"../area-{area}/keys"'))
        for file in [] if self.args.sync_history else self.run.glob("cluster/*/config.toml"):
            file.write_text(file.read_text().replace("sync_history = true\n", ""))
        if self.plan["pool"]:
            (self.run / POOL).mkdir()
            machines = [f"{it}={it}:{POOL_PORT}" for it in self.plan["pool"]]
            subprocess.run(["flexgate", "pool", "init", *machines], cwd=self.run / POOL, check=True)

    def launch(self, name: str, command: list[str]) -> None:
        """In the background, unless it still runs."""
        pid = self.records / f"{name}.pid"
        with suppress(OSError):
            if Path(f"/proc/{pid.read_text()}/cmdline").read_bytes():
                return
        with (self.records / f"{name}.log").open("a") as log:
            null = subprocess.DEVNULL
            begun = subprocess.Popen(command, stdin=null, stdout=log, stderr=log, process_group=0)
        pid.write_text(str(begun.pid))

    def end(self, name: str) -> None:
        pid = self.records / f"{name}.pid"
        with suppress(OSError):
            end = os.killpg if name == "conduct" else os.kill
            end(int(pid.read_text()), signal.SIGTERM)
            while Path(f"/proc/{pid.read_text()}/cmdline").read_bytes():
                time.sleep(0.1)
        pid.unlink(missing_ok=True)

    def again(self, *words: str) -> list[str]:
        folders = [f"--{it}={getattr(self, it)}" for it in ("fleet", "run", "records")]
        return [sys.executable, "-u", __file__, *folders, *words]

    def record(self) -> None:
        sampler = [sys.executable, machine_record.__file__, "load", str(self.records)]
        self.launch("load", sampler + [self.args.carrier] * bool(self.args.carrier))

    def start(self, host: str) -> None:
        self.record()
        if host in self.plan["pool"]:
            if not (self.records / "areas.log").exists():
                spread_pool.place(self.fleet, self.run, host)
            at = host if re.fullmatch(r"[\d.]+", host) else "0.0.0.0"
            options = [f"--machine={host}", f"--listen={at}:{POOL_PORT}", f"--api={at}:{API_PORT}"]
            self.launch("areas", ["flexgate", "areas", str(self.run / POOL), *options])
            return
        self.launch("spread", self.spread("run", host))
        if not all(it.startswith("registry-") for it in self.own(host)):
            self.launch("feed", self.again("feed", host))

    def status(self, config: str) -> Json:
        """Waits for an answer."""
        command = ["flexgate", "status", "--json", f"--config={self.admin / config}.toml"]
        while True:
            said = subprocess.run(command, capture_output=True, check=False)
            if said.returncode == 0:
                return dict(json.loads(said.stdout))
            print(f"{time.time():.1f} the registry doesn't answer")
            time.sleep(1)

    def cycles(self, areas: list[str]) -> Iterator[tuple[Json, Json]]:
        """Each cycle of the plan once it is open, with what is planned for it.

        `status` dials every replica, and is dear to a large one. So a machine with these `areas`
        asks only once one of them has a result.
        """
        last = 0
        while True:
            cycle = self.status("glance")["exchange"]["cycle"]
            if cycle["number"] > len(self.plan["cycles"]):
                return
            if cycle["number"] > last:
                last = cycle["number"]
                yield cycle, self.plan["cycles"][last - 1]
            time.sleep(LOOKS_S)
            while areas and max(map(self.last_result, areas[:WITNESSES])) < last:
                time.sleep(LOOKS_S)

    def last_result(self, area: str) -> int:
        with suppress(OSError, ValueError, TypeError):
            status = (self.run / f"cluster/area-{area}/state/status.json").read_text()
            return int(json.loads(status)["result"]["cycle"])
        return 0

    def storm_of(self, cycle: Json) -> tuple[int, float]:
        """Its documents' revision and its time, which are the same everywhere and after a crash."""
        at = unix(cycle["opened_at"]) + self.plan["storm_s"]
        return int(at * 1e6), at

    def feed(self, host: str) -> None:
        own = set(self.own(host))
        schedulers = [self.run / "cluster" / it for it in own if it.startswith("scheduler-")]
        for cycle, planned in self.cycles([] if schedulers else sorted(own)):
            for folder in schedulers * (planned["kind"] == "clock"):
                self.set_clock(host, folder / "config.toml")
            if not planned["weather"]:
                continue
            revision, at = self.storm_of(cycle)
            sleep_until(at)
            with ThreadPoolExecutor(AT_ONCE) as senders:
                sent = []
                for area in own & planned["weather"].keys():
                    forecast = (self.fleet / planned["weather"][area]).read_bytes()
                    folder = self.run / f"cluster/area-{area}/input"
                    sent.append(senders.submit(send, folder, "profiles.csv", revision, forecast))
            for it in sent:
                it.result()
            for folder in schedulers:
                for name, content in self.market(folder, cycle).items():
                    send(folder / "input", name, revision, content)
        if schedulers:
            self.end("spread")

    def set_clock(self, host: str, config: Path) -> None:
        if "[clock]" not in (text := config.read_text()):
            self.end("spread")
            config.write_text(f"{text}\n[clock]\ncycle_s = {self.plan['gate_s']}\n")
            os.sync()
            self.launch("spread", self.spread("run", host))

    def market(self, scheduler: Path, cycle: Json) -> dict[str, bytes]:
        """A forecast, orders, and readings of generators that have followed the last schedule."""
        folder = self.fleet / "deliveries" / str(cycle["number"])
        if not folder.exists():
            return {}
        files = {it: (folder / it).read_bytes() for it in ("profiles.csv", "orders.csv")}
        last = datetime.fromisoformat(cycle["start"]) - PERIOD
        with suppress(OSError):
            rows = read_rows(scheduler / "outputs" / "generators.csv")
            rows = [it for it in rows if int(it["cycle"]) == cycle["number"] - 1]
            rows = [it for it in rows if unix(it["time"]) == last.timestamp()]
            read = "".join(f"{it['time']},{it['generator']},{it['p_mw']}\n" for it in rows)
            files |= {"meter.csv": f"time,generator,p_mw\n{read}".encode()} if rows else {}
        return files

    def administer(self, *words: str) -> None:
        command = ["flexgate", "admin", *words, f"--config={self.admin}/recorded.toml"]
        while subprocess.run(command, check=False, stdout=subprocess.DEVNULL).returncode:
            time.sleep(1)

    def note(self, weather: dict[str, str]) -> None:
        with (self.run / "history" / "drill.jsonl").open("a", buffering=1) as history:
            for area, file in weather.items():
                call = {"call": f"event-{area}-{time.time_ns()}", "at_ns": time.time_ns()}
                event = {"op": "event", "event": "weather", "target": area, "value": file}
                print(json.dumps(call | event), file=history)
                print(json.dumps(call | {"outcome": "ok"}), file=history)

    def await_summaries(self, stormed: dict[str, str], since: float) -> None:
        def is_ready(area: Json) -> bool:
            is_new = area["area"] not in stormed or unix(area["changed_at"]) > since
            return (is_new and area["waiting_since"] is None) or "uncertified" in str(area["basis"])

        def look() -> list[str]:
            areas = self.status("config")["exchange"]["areas"]
            return [it["area"] for it in areas if not is_ready(it)]

        looks: set[Future[list[str]]] = set()
        pool, said, left = ThreadPoolExecutor(LOOKS_AT_ONCE), 0.0, NEARLY
        while left:
            if len(looks) < (LOOKS_AT_ONCE if left < NEARLY else 1):
                looks.add(pool.submit(look))
            done, looks = wait(looks, LAST_LOOKS_S, FIRST_COMPLETED)
            for areas in sorted((it.result() for it in done), key=len)[:1]:
                left = len(areas)
                if areas and time.time() > said + 5:
                    print(f"{(said := time.time()):.1f} awaits {left} areas, as {areas[0]}")
                time.sleep(min(LOOKS_S, left / 2000))
        pool.shutdown(wait=False)

    def await_balance(self) -> None:
        """The manual has a pool balanced once every area has a summary, on quiet machines."""
        print(f"{time.time():.1f} waits for the pool to be balanced")
        while not (self.records / BALANCED).exists():
            time.sleep(LAST_LOOKS_S)
        self.await_summaries({}, 0)

    def count_coarse(self, cycle: Json) -> None:
        sleep_until(unix(cycle["opened_at"]) + self.plan["gate_s"])
        exchange = self.status("config")["exchange"]
        if exchange["cycle"]["number"] == cycle["number"]:
            count = sum("coarse" in str(it["basis"]) for it in exchange["areas"])
            print(f"{time.time():.1f} gate {cycle['number']} has {count} coarse summaries")

    def switch(self, cycle: Json, feeders: dict[str, str]) -> None:
        def order(count: int, tie: str) -> None:
            # Just after the cycle's first reading, as in a drill.
            at = datetime.fromisoformat(cycle["start"]) + timedelta(milliseconds=count)
            self.administer("set-feeder", tie, feeders[tie], f"--at={at.isoformat()}")

        with ThreadPoolExecutor(AT_ONCE) as pool:
            list(pool.map(order, itertools.count(1), feeders))

    def conduct(self) -> None:
        apis = [f"http://{it}:{API_PORT}" for it in self.plan["pool"]]
        pool = spread_pool.ControlSystem(self.fleet, self.run, apis)
        if apis:
            pool.begin()
        for cycle, planned in self.cycles([]):
            print(f"{unix(cycle['opened_at']):.1f} cycle {cycle['number']} opened")
            revision, at = self.storm_of(cycle) if planned["weather"] else (0, 0)
            storm = [planned["weather"], revision, at]
            threading.Thread(target=pool.storm, args=storm, daemon=True).start()
            sleep_until(at)
            self.note(planned["weather"])
            self.switch(cycle, planned["feeders"])
            if planned["kind"] == "clock":
                self.count_coarse(cycle)
                continue
            self.await_summaries(planned["weather"], at)
            if apis and cycle["number"] == 1:
                self.await_balance()
            print(f"{time.time():.1f} closes gate {cycle['number']}")
            self.administer("close", str(cycle["number"]))
        self.await_summaries({}, 0)
        print(f"{time.time():.1f} the day is over")

    def wait(self, number: int, seconds: float) -> None:
        while (status := self.status("glance"))["exchange"]["cycle"]["number"] < number:
            time.sleep(LOOKS_S)
        opened = unix(status["exchange"]["cycle"]["opened_at"])
        sleep_until(opened + seconds)
        servers = f"replica {status['leader']} led, and {status['active_scheduler']} was active"
        print(f"cycle {status['exchange']['cycle']['number']} opened at {opened:.1f}: {servers}")

    def collect(self) -> None:
        machine_record.calls(self.records, str(self.run / "history"))
        with (self.records / "processes.log").open("wb") as joined:
            for log in self.run.glob("cluster/*/log"):
                named = f"{log.parent.name} ".encode()
                joined.writelines(named + it for it in log.read_bytes().splitlines(keepends=True))
        with gzip.open(self.records / "history.jsonl.gz", "wt", compresslevel=4) as history:
            for file in self.run.glob("history/*.jsonl"):
                print(json.dumps([file.name, machine_record.history_lines(file)]), file=history)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for folder in "--fleet", "--run", "--records":
        parser.add_argument(folder, type=lambda it: Path(it).resolve(), required=True)
    parser.add_argument("--carrier", help="a program that carries the traffic, such as a tunnel")
    parser.add_argument(
        "--sync-history",
        action="store_true",
        help="for `prepare`, if a fault may drop RUN's unsynced writes. It slows every call",
    )
    parser.add_argument("step", nargs="+")
    day = Day(args := parser.parse_args())
    match args.step:
        case ["prepare"]:
            day.prepare()
        case ["collect"]:
            day.collect()
        case ["start" | "feed" as step, host]:
            getattr(day, step)(host)
        case ["form"]:
            subprocess.run(day.spread("form"), check=True)
            day.record()
            day.launch("conduct", day.again("conduct"))
        case ["conduct"]:
            day.conduct()
        case ["balanced"]:
            (day.records / BALANCED).touch()
        case ["await", cycle, seconds]:
            day.wait(int(cycle), float(seconds))
        case ["read-back"]:
            soon = datetime.now(UTC) + timedelta(seconds=5)
            subprocess.run(day.spread("conduct", soon.isoformat()), check=True)
        case ["stop"]:
            for pid in sorted(day.records.glob("*.pid")):
                day.end(pid.stem)
        case _:
            parser.error("there is no such step")


if __name__ == "__main__":
    main()
