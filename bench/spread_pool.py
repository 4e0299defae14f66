#!/usr/bin/env python3
"""Runs the areas that `many_machines.py --pool` leaves to a pool, beside `flexgate spread`.

After `prepare`, run `flexgate pool init HOST=HOST:PORT ... --api ADDRESS` in a new folder
RUN/pool, and copy RUN to every machine as usual. Then:

    place FLEET RUN HOST        on each of the pool's machines, before `flexgate areas RUN/pool`
    control FLEET RUN AT URL... on one machine: delivers the storms to any of those APIs, and
                                keeps the outputs there for `spread replay`, until it is ended

Meters and stores are read only at the start. It needs only Python's own library.
"""

import io
import itertools
import json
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
from datetime import datetime
from http.client import HTTPException, HTTPResponse
from pathlib import Path

from many_machines import POOL, read_rows
from national_fleet import write_rows

SILENCE_S, PATIENCE_S = 3, 60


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


def follow(run: Path, urls: list[str]) -> None:
    last: dict[str, tuple[int, str]] = {}
    for url in itertools.cycle(urls):
        with suppress(OSError, HTTPException):
            for line in call(run, f"{url}/events", None, SILENCE_S):
                if not (line.startswith(b"data: ") and line.endswith(b"\n")):
                    continue
                event = json.loads(line[6:])
                area, told = event["area"], (event["incarnation"], event.get("now"))
                before = last.get(area, (0, ""))
                if told[1] and told[0] >= before[0] and told != before:
                    last[area], folder = told, run / "cluster" / f"area-{area}" / "told"
                    folder.mkdir(exist_ok=True)
                    (folder / f"{time.time_ns()}.csv").write_text(told[1])
                    if told[0] > before[0] > 0:
                        print(f"{time.time():.2f} {area} has outputs on {event['machine']}")
        time.sleep(0.1)


def packed(fleet: Path, files: dict[str, str], revision: int) -> bytes:
    tar = io.BytesIO()
    with tarfile.open(fileobj=tar, mode="w") as writer:
        for area, file in files.items():
            writer.add(fleet / file, f"{area}/profiles@{revision}.csv")
    return tar.getvalue()


def control(fleet: Path, run: Path, origin: float, urls: list[str]) -> None:
    follower = threading.Thread(target=follow, args=[run, urls], daemon=True)
    follower.start()
    own, doors = set(pooled(fleet)), itertools.cycle(urls)
    rows = [it for it in read_rows(fleet / "events.csv") if it["event"] == "weather"]
    for at_s, storm in itertools.groupby(rows, lambda it: float(it["at_s"])):
        files = {it["target"]: it["value"] for it in storm if it["target"] in own}
        tar = packed(fleet, files, revision := int(origin + at_s))
        time.sleep(max(0, origin + at_s - time.time()))
        while files:
            with suppress(OSError, HTTPException):
                for answer in map(json.loads, call(run, f"{next(doors)}/inputs", tar, PATIENCE_S)):
                    if answer["code"] not in (200, 202):
                        print(answer)
                    if answer["code"] != 503:
                        del files[answer["area"]]
            print(f"{time.time() - origin - at_s:.2f} s into a storm, {len(files)} are to be sent")
            tar = packed(fleet, files, revision)
            time.sleep(0.5)
    follower.join()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["place", folder, prepared, name]:
            place(Path(folder), Path(prepared), name)
        case ["control", folder, prepared, at, *apis] if apis:
            control(Path(folder), Path(prepared), datetime.fromisoformat(at).timestamp(), apis)
        case _:
            raise SystemExit(__doc__)
