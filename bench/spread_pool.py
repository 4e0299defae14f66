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
from pathlib import Path

from many_machines import POOL, read_rows
from national_fleet import write_rows

SILENCE_S, PATIENCE_S = 3, 60
READERS = 32
# Only the start of `schedule.json` is read, since all of it is most of a megabyte.
HEAD_BYTES, SCHEDULE_HEAD = 400, r'"start":"(.*?)".*"setpoints":\[\[(.*?),(.*?)[],]'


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


def packed(documents: dict[str, dict[str, bytes]]) -> bytes:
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

    def follow(self, outputs: list[dict[str, str]], exchange: list[float]) -> dict[str, str]:
        """Lets their period pass, and returns the readings at its end."""
        start = self.followed = outputs[0]["time"]
        header, *rows = self.forecast.read_text().splitlines()
        row = next(it for it in rows if it.startswith(start))
        shares = dict(zip(header.split(","), row.split(","), strict=True))
        for output in filter(lambda it: it["id"] in self.stores, outputs):
            store, given = self.stores[output["id"]], float(output["p_mw"])
            room = float(store["e_mwh"] or "inf")
            if store["kind"] == "charger":
                planned = -float(store["p_mw"]) * float(shares.get(store["profile"], 1))
                gain, least = planned - given, -room
            else:
                gain, least = (
                    -given * float(store["efficiency"] or 1) ** (-1 if given > 0 else 1),
                    0,
                )
            self.mwh[output["id"]] = min(max(self.mwh[output["id"]] + gain / 4, least), room)
        end = (datetime.fromisoformat(start) + timedelta(minutes=15)).isoformat()
        charges = "".join(f"{end},{name},{mwh}\n" for name, mwh in self.mwh.items())
        return {
            "meter": f"time,p_mw,q_mvar\n{end},{exchange[0]},{exchange[1]}\n",
            "charge": f"time,id,mwh\n{charges}",
        }


class ControlSystem:
    """The pool's, which may use any of these APIs."""

    def __init__(self, fleet: Path, run: Path, urls: list[str]) -> None:
        self.fleet, self.run, self.urls = fleet, run, urls
        self.sites = {it: Site(fleet / "areas" / it) for it in pooled(fleet)}
        self.told: queue.SimpleQueue[tuple[str, str, str]] = queue.SimpleQueue()
        self.readings: queue.SimpleQueue[tuple[str, dict[str, bytes]]] = queue.SimpleQueue()

    def begin(self) -> None:
        for work in [self.follow, self.pass_readings_on] + [self.read] * READERS:
            threading.Thread(target=work, daemon=True).start()

    def follow(self) -> None:
        last: dict[str, tuple[int, str]] = {}
        for url in itertools.cycle(self.urls):
            with suppress(OSError, HTTPException):
                for line in call(self.run, f"{url}/events", None, SILENCE_S):
                    if not (line.startswith(b"data: ") and line.endswith(b"\n")):
                        continue
                    event = json.loads(line[6:])
                    area, told = event["area"], (event["incarnation"], event.get("now"))
                    before = last.get(area, (0, ""))
                    if told[1] and told[0] >= before[0] and told != before:
                        last[area], folder = told, self.run / "cluster" / f"area-{area}" / "told"
                        folder.mkdir(exist_ok=True)
                        (folder / f"{time.time_ns()}.csv").write_text(told[1])
                        self.told.put((url, area, told[1]))
                        if told[0] > before[0] > 0:
                            print(f"{time.time():.2f} {area} has outputs on {event['machine']}")
            time.sleep(0.1)

    def read(self) -> None:
        """Reads each area's meter and stores once a cycle, when it first has outputs."""
        for url, area, now in iter(self.told.get, None):
            site, outputs = self.sites[area], list(csv.DictReader(io.StringIO(now)))
            doors = itertools.chain([url], itertools.cycle(self.urls))
            while outputs and outputs[0]["time"] > site.followed:
                with suppress(OSError, HTTPException):
                    asked = f"{next(doors)}/areas/{area}/schedule"
                    head = call(self.run, asked, None, SILENCE_S).read(HEAD_BYTES).decode()
                    # Unscheduled outputs have no setpoint, and the next event may.
                    start, p, q = [*re.findall(SCHEDULE_HEAD, head), ("~", 0, 0)][0]
                    if start > outputs[0]["time"]:
                        break
                    if start == outputs[0]["time"] > site.followed:
                        read, revision = site.follow(outputs, [p, q]), time.time_ns() // 1000
                        named = {f"{it}@{revision}.csv": read[it].encode() for it in read}
                        self.readings.put((area, named))
                        break
                time.sleep(0.2)

    def pass_readings_on(self) -> None:
        while True:
            batch = [self.readings.get() for _ in range(max(1, self.readings.qsize()))]
            threading.Thread(target=self.deliver, args=[dict(batch)], daemon=True).start()
            time.sleep(0.2)

    def deliver(self, documents: dict[str, dict[str, bytes]]) -> None:
        while documents:
            with suppress(OSError, HTTPException):
                url = f"{random.choice(self.urls)}/inputs"
                for answer in map(json.loads, call(self.run, url, packed(documents), PATIENCE_S)):
                    if answer["code"] not in (200, 202, 503):
                        print(answer)
                    if answer["code"] != 503:
                        documents.pop(answer["area"], None)
            time.sleep(0.5 * bool(documents))

    def storm(self, weather: dict[str, str], revision: int) -> None:
        began, documents = time.time(), {}
        for area in self.sites.keys() & weather.keys():
            self.sites[area].forecast = self.fleet / weather[area]
            documents[area] = {f"profiles@{revision}.csv": self.sites[area].forecast.read_bytes()}
        if count := len(documents):
            self.deliver(documents)
            print(
                f"{time.time():.1f} the pool took {count} forecasts in {time.time() - began:.1f} s"
            )


def control(fleet: Path, run: Path, origin: float, urls: list[str]) -> None:
    system = ControlSystem(fleet, run, urls)
    system.begin()
    rows = [it for it in read_rows(fleet / "events.csv") if it["event"] == "weather"]
    for at_s, storm in itertools.groupby(rows, lambda it: float(it["at_s"])):
        time.sleep(max(0, origin + at_s - time.time()))
        system.storm({it["target"]: it["value"] for it in storm}, int(origin + at_s))
    threading.Event().wait()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["place", folder, prepared, name]:
            place(Path(folder), Path(prepared), name)
        case ["control", folder, prepared, at, *apis] if apis:
            control(Path(folder), Path(prepared), datetime.fromisoformat(at).timestamp(), apis)
        case _:
            raise SystemExit(__doc__)
