#!/usr/bin/env python3
"""Runs the areas that `many_machines.py --pool` leaves to a pool, beside `flexgate spread`.

After `prepare`, run `flexgate pool init HOST=HOST:PORT ... --api ADDRESS` in a new folder
RUN/pool, and copy RUN to every machine as usual. Then:

    place FLEET RUN HOST        on each of the pool's machines, before `flexgate areas RUN/pool`
    control FLEET RUN AT URL... on one machine: delivers storms and readings to any of those APIs,
                                and keeps the outputs there for `spread replay`, until it is ended

It needs only Python's own library.
"""

import csv
import fcntl
import io
import itertools
import json
import queue
import random
import re
import shutil
import subprocess
import sys
import tarfile
import threading
import time
import tomllib
import urllib.request
from contextlib import suppress
from datetime import datetime, timedelta
from http.client import HTTPException, HTTPResponse
from multiprocessing import Process, Queue
from operator import itemgetter
from pathlib import Path
from typing import Any

from many_machines import POOL, read_rows
from national_fleet import write_rows

SILENCE_S, PATIENCE_S = 3, 60
READERS, BATCH_S = 6, 0.2
PERIOD = timedelta(minutes=15)
# By area, and then by name.
Documents = dict[str, dict[str, bytes]]


def pooled(fleet: Path) -> list[str]:
    return [it["process"] for it in read_rows(fleet / "hosts.csv") if it["host"] == POOL]


def write_readings(folder: Path) -> None:
    start = read_rows(folder / "profiles.csv")[0]["time"]
    said = subprocess.run(["flexgate", "validate", folder], capture_output=True, check=True)
    mw, mvar = re.findall(rb"(-?[\d.]+) MW and (-?[\d.]+) Mvar", said.stdout)[0]
    write_rows(folder / "meter.csv", "time,p_mw,q_mvar", [f"{start},{float(mw)},{float(mvar)}"])
    stores = [it for it in read_rows(folder / "devices.csv") if it["kind"] == "battery"]
    held = [f"{start},{it['id']},{float(it['e_mwh']) * float(it['soc'])}" for it in stores]
    write_rows(folder / "charge.csv", "time,id,mwh", held)


def place(fleet: Path, run: Path, host: str) -> None:
    machines = list(tomllib.loads((run / POOL / "pool.toml").read_text())["machines"])
    for area in pooled(fleet)[machines.index(host) :: len(machines)]:
        own = shutil.copytree(run / "cluster" / f"area-{area}", run / POOL / area)
        write_readings(shutil.copytree(fleet / "areas" / area, own / "input"))


def call(run: Path, url: str, body: bytes | None, patience_s: float) -> HTTPResponse:
    token = (run / POOL / "api-token").read_text().strip()
    request = urllib.request.Request(url, body, {"Authorization": f"Bearer {token}"})
    reply: HTTPResponse = urllib.request.urlopen(request, timeout=patience_s)
    return reply


def packed(documents: Documents) -> bytes:
    tar = io.BytesIO()
    with tarfile.open(fileobj=tar, mode="w") as writer:
        for area, own in documents.items():
            for name, content in own.items():
                entry = tarfile.TarInfo(f"{area}/{name}")
                entry.size = len(content)
                writer.addfile(entry, io.BytesIO(content))
    return tar.getvalue()


class Site:
    """One area's meter and stores, which follow its outputs exactly."""

    def __init__(self, folder: Path) -> None:
        devices = read_rows(folder / "devices.csv")
        self.stores = {it["id"]: it for it in devices if it["kind"] in ("battery", "charger")}
        self.mwh = {
            name: float(it["e_mwh"]) * float(it["soc"]) if it["kind"] == "battery" else 0.0
            for name, it in self.stores.items()
        }
        self.forecast, self.followed = folder / "profiles.csv", ""

    def follow(self, now: str, exchange: list[str]) -> dict[str, str]:
        """Lets the period of those outputs pass, and returns the readings at its end."""
        start = self.followed = period_of(now)
        header, *rows = self.forecast.read_text().splitlines()
        row = next(it for it in rows if it.startswith(start))
        shares = dict(zip(header.split(","), row.split(","), strict=True))
        columns, *outputs = csv.reader(now.splitlines())
        for name, mw in map(itemgetter(columns.index("id"), columns.index("p_mw")), outputs):
            if not (store := self.stores.get(name)):
                continue
            given, room = float(mw), float(store["e_mwh"] or "inf")
            if store["kind"] == "charger":
                planned = -float(store["p_mw"]) * float(shares.get(store["profile"], 1))
                gain, least = planned - given, -room
            else:
                gain, least = (
                    -given * float(store["efficiency"] or 1) ** (-1 if given > 0 else 1),
                    0,
                )
            self.mwh[name] = min(max(self.mwh[name] + gain / 4, least), room)
        end = (datetime.fromisoformat(start) + PERIOD).isoformat()
        charges = "".join(f"{end},{name},{mwh}\n" for name, mwh in self.mwh.items())
        return {
            "meter": f"time,p_mw,q_mvar\n{end},{exchange[0]},{exchange[1]}\n",
            "charge": f"time,id,mwh\n{charges}",
        }


def period_of(now: str) -> str:
    """The time of the first row of a `now.csv`, if it has one."""
    first = now.find("\n") + 1
    return now[first : max(first, now.find(",", first))]


def deliver(run: Path, urls: list[str], documents: Documents, tar: bytes | None = None) -> None:
    """`tar` has them packed already."""
    while documents:
        with suppress(OSError, HTTPException):
            url = f"{random.choice(urls)}/inputs"
            for answer in map(json.loads, call(run, url, tar or packed(documents), PATIENCE_S)):
                if answer["code"] not in (200, 202, 503):
                    print(answer)
                if answer["code"] != 503:
                    documents.pop(answer["area"], None)
        tar = None
        time.sleep(0.5 * bool(documents))


class Meters:
    """Reads some areas' meters and stores once a cycle, when each first has outputs."""

    def __init__(self, fleet: Path, run: Path, urls: list[str], areas: list[str]) -> None:
        self.run, self.urls = run, urls
        self.sites = {it: Site(fleet / "areas" / it) for it in areas}
        self.last: dict[str, tuple[int, str]] = {}
        # The outputs of a new period, until its setpoint is known.
        self.due: dict[str, str] = {}
        self.setpoints: dict[str, dict[str, list[str]]] = {}

    def serve(self, news: "Queue[bytes | tuple[str, Path]]") -> None:
        """Takes events, and each area's new forecast."""
        while True:
            until = time.monotonic() + BATCH_S
            with suppress(queue.Empty):
                while (left := until - time.monotonic()) > 0:
                    match news.get(timeout=left):
                        case bytes(event):
                            self.hear(json.loads(event))
                        case area, forecast:
                            self.sites[area].forecast = forecast
            if documents := self.read():
                threading.Thread(target=deliver, args=[self.run, self.urls, documents]).start()

    def hear(self, event: dict[str, Any]) -> None:
        area, told = event["area"], (event["incarnation"], event.get("now") or "")
        before = self.last.get(area, (0, ""))
        if told[1] and told[0] >= before[0] and told != before:
            self.last[area], folder = told, self.run / "cluster" / f"area-{area}" / "told"
            folder.mkdir(exist_ok=True)
            (folder / f"{time.time_ns()}.csv").write_text(told[1])
            if period_of(told[1]) > self.sites[area].followed:
                self.due[area] = told[1]
            if told[0] > before[0] > 0:
                print(f"{time.time():.2f} {area} has outputs on {event['machine']}")

    def read(self) -> Documents:
        for start in set(map(period_of, self.due.values())) - self.setpoints.keys():
            if found := setpoints_at(self.run, start):
                self.setpoints[start] = found
        documents = {}
        for area, now in list(self.due.items()):
            if exchange := self.setpoints.get(period_of(now), {}).get(area):
                read = self.sites[area].follow(self.due.pop(area), exchange)
                revision = time.time_ns() // 1000
                documents[area] = {f"{it}@{revision}.csv": read[it].encode() for it in read}
        return documents


def setpoints_at(run: Path, start: str) -> dict[str, list[str]]:
    """From the registry, since a real meter costs the pool nothing. Empty with no schedule yet."""
    folder, end = run / "setpoints" / start, datetime.fromisoformat(start) + PERIOD
    folder.mkdir(parents=True, exist_ok=True)

    def saved() -> dict[str, list[str]]:
        file = folder / "statement.csv"
        rows = filter(itemgetter("setpoint_mw"), read_rows(file) if file.exists() else [])
        return {it["area"]: [it["setpoint_mw"], it["setpoint_mvar"]] for it in rows}

    with (folder / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if found := saved():
            return found
        command = ["flexgate", "statement", f"--from={start}", f"--until={end.isoformat()}"]
        command += [f"--out={folder}", f"--config={run}/cluster/admin/config.toml"]
        if subprocess.run(command, capture_output=True, check=False).returncode or not saved():
            time.sleep(0.5)
        return saved()


class ControlSystem:
    """The pool's, which may use any of these APIs.

    A nation's outputs are too much for one Python process, so several share the areas.
    """

    def __init__(self, fleet: Path, run: Path, urls: list[str]) -> None:
        self.fleet, self.run, self.urls = fleet, run, urls
        self.news: dict[str, Queue[bytes | tuple[str, Path]]] = {}

    def begin(self) -> None:
        """Before any thread starts. The processes end with this one's process group."""
        areas = pooled(self.fleet)

        def serve(own: list[str]) -> None:
            Meters(self.fleet, self.run, self.urls, own).serve(self.news[own[0]])

        for own in filter(None, (areas[it::READERS] for it in range(READERS))):
            self.news |= dict.fromkeys(own, Queue())
            Process(target=serve, args=[own], daemon=True).start()
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        for url in itertools.cycle(self.urls):
            with suppress(OSError, HTTPException):
                stream = call(self.run, f"{url}/events", None, SILENCE_S)
                rest = b""
                while chunk := stream.read1(1 << 20):
                    *lines, rest = (rest + chunk).split(b"\n")
                    for line in lines:
                        if area := re.match(rb'data: .*?"area":"(.*?)"', line):
                            self.news[area[1].decode()].put(line[6:])
            time.sleep(0.1)

    def storm(self, weather: dict[str, str], revision: int, at: float) -> None:
        """Delivers those forecasts at that time, in one request."""
        files = {it: self.fleet / weather[it] for it in self.news.keys() & weather.keys()}
        documents = {it: {f"profiles@{revision}.csv": files[it].read_bytes()} for it in files}
        tar = packed(documents)
        time.sleep(max(0, at - time.time()))
        for area, file in files.items():
            self.news[area].put((area, file))
        if files:
            deliver(self.run, self.urls, documents, tar)
            took = time.time() - at
            print(f"{time.time():.1f} the pool took {len(files)} forecasts in {took:.1f} s")


def control(fleet: Path, run: Path, origin: float, urls: list[str]) -> None:
    system = ControlSystem(fleet, run, urls)
    system.begin()
    rows = [it for it in read_rows(fleet / "events.csv") if it["event"] == "weather"]
    for at_s, storm in itertools.groupby(rows, lambda it: float(it["at_s"])):
        at = origin + at_s
        system.storm({it["target"]: it["value"] for it in storm}, int(at), at)
    threading.Event().wait()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["place", folder, prepared, name]:
            place(Path(folder), Path(prepared), name)
        case ["control", folder, prepared, at, *apis] if apis:
            control(Path(folder), Path(prepared), datetime.fromisoformat(at).timestamp(), apis)
        case _:
            raise SystemExit(__doc__)
