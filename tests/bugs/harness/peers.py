"""What these scripts share: c104 as a control room, the small area in a pool, and the charge that a battery must take."""

import csv
import http.client
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from datetime import UTC, datetime

import c104

from harness import CLEANUP, FLEXGATE, PERIOD_S, TOP, free_port, iso, rows, unix
from harness import http as request
from harness.control_room import output_type
from harness.pool import Follower
from harness.room import BREAKER, DEVICES, Gateway, Room, loading

OPEN, CLOSED = (f"branch,closed\nbus:2-3,{it}\n" for it in (0, 1))


class RealSource:
    """A c104 server, in the place of the harness's `Source`. Each door is a server of its own."""

    STATION = 7

    def __init__(self, now):
        self.now, self.servers, self.values = now, {}, self

    def door(self):
        port = free_port()
        self.servers[port] = server = c104.Server("127.0.0.1", port)
        server.start()
        CLEANUP.callback(server.stop)
        return port

    def setdefault(self, address, first, station=STATION):
        kind = c104.Type.M_DP_TB_1 if isinstance(first[0], bool) else c104.Type.M_ME_TF_1
        for server in self.servers.values():
            own = server.get_station(station) or server.add_station(station)
            if not own.get_point(address):
                own.add_point(address, kind).info = self.info(first[0], True)

    def info(self, value, is_good):
        quality = c104.Quality() if is_good else c104.Quality.Invalid
        at = datetime.fromtimestamp(self.now(), UTC)
        if isinstance(value, bool):
            return c104.DoubleInfo(c104.Double.ON if value else c104.Double.OFF, quality, at)
        return c104.ShortInfo(value, quality, at)

    def set(self, address, value, is_good=True, doors=None, station=STATION):
        for port in doors or self.servers:
            point = self.servers[port].get_station(station).get_point(address)
            point.info = self.info(value, is_good)
            point.transmit(c104.Cot.SPONTANEOUS)


class RealMaster:
    """A c104 client, in the place of a `Gateway`'s master."""

    def __init__(self, gateway):
        gateway.master.port = free_port()
        if gateway.master.wire:
            gateway.master.wire.close()
        self.client, self.image, self.points = c104.Client(), self, {}
        self.link = self.client.add_connection("127.0.0.1", gateway.port, c104.Init.ALL)
        for (name, _), (station, address) in gateway.addresses.items():
            if station == 1:
                own = self.link.get_station(1) or self.link.add_station(1)
                self.points[1, address] = point = own.add_point(address, output_type(name))
                point.quality = c104.Quality.Invalid
        gateway.room.expect("the gateway", lambda: gateway.room.health(gateway.name)[0])
        time.sleep(0.5)
        self.client.start()
        CLEANUP.callback(self.client.stop)
        threading.Thread(target=self.keep_started, daemon=True).start()
        gateway.master = self

    def keep_started(self):
        while not time.sleep(0.5):
            if self.link.state == c104.ConnectionState.OPEN_MUTED:
                self.link.unmute()

    def get(self, key):
        info = self.points[key].info
        return info.value if info.quality.is_good() else None


def edit_points(name, change):
    """`change(row)` gives the cells that differ."""
    table = rows(TOP / name / "points.csv")
    with (TOP / name / "points.csv").open("w") as file:
        writer = csv.DictWriter(file, list(table[0]))
        writer.writeheader()
        writer.writerows(it | change(it) for it in table)


def forecast(room, peak):
    lines = (
        f"{iso(room.first + PERIOD_S * n)},1,{peak if n == 1 else 1.5}\n" for n in range(-2, 130)
    )
    room.deliver("t", "profiles.csv", "time,flat,sun\n" + "".join(lines))


def room_that_must_charge():
    """The battery is nearly empty, and must charge in period 0 for the peak of period 1."""
    room = Room(devices=DEVICES.replace("2.5,0,,,flat", "1,0,,,sun").replace("40,0.5", "1,0.02"))
    forecast(room, peak=4)
    return room


def add_linked_standby(room):
    """Machine `a` has the copy `t`, and `b` the copy `spare`. All that leaves `a` goes through `room.links`."""
    shutil.copytree(TOP / "t", TOP / "spare")
    room.point("t", room.addresses(through="a"))
    doors = {"a": free_port(), "b": free_port()}
    for copy, own, other in ("t", "a", "b"), ("spare", "b", "a"):
        peer = room.links.address(own, other, doors[other])
        with (TOP / copy / "config.toml").open("a") as config:
            config.write(f'[standby]\nlisten = "127.0.0.1:{doors[own]}"\npeer = "{peer}"\n')


class PooledRoom(Room):
    """The area `t` runs on a pool. The folder `far` has only the pool's two files, for a gateway on a host of its own.

    Each machine, and `far`, reaches the others and the registry through `links`.
    """

    def __init__(self, machines="abc", spares=""):
        super().__init__()
        self.machines, self.hosts = list(machines), {}
        self.doors = {it: free_port() for it in machines + spares}
        self.api |= {it: free_port() for it in self.doors}
        listed = (f"{it}=127.0.0.1:{self.doors[it]}" for it in machines)
        self.flexgate("pool", "init", "--folder=far", *listed)
        self.key = (TOP / "far/api-token").read_text().strip()
        for it in self.doors:
            shutil.copytree(TOP / "far", TOP / it)
        self.list_machines(machines, [*machines, "far"])
        self.point("t", self.addresses(through="t"))
        shutil.move(TOP / "t", TOP / machines[0])
        CLEANUP.callback(lambda: self.halt(*self.hosts))
        self.boot(*machines)
        wanted = f"with a standby: {int(len(machines) > 1)}"
        self.expect(
            "the pool", lambda: "running: 1" in (it := self.pool("status")) and wanted in it
        )

    def list_machines(self, names, folders):
        for own in folders:
            reach = lambda it: (
                f"127.0.0.1:{self.doors[it]}"
                if it == own
                else self.links.address(own, it, self.doors[it])
            )
            draft = TOP / own / ".pool.toml"
            draft.write_text("[machines]\n" + "".join(f'{it} = "{reach(it)}"\n' for it in names))
            draft.rename(TOP / own / "pool.toml")

    def boot(self, *machines):
        for it in machines:
            command = [FLEXGATE, "areas", it, "--machine", it, f"--api=127.0.0.1:{self.api[it]}"]
            with (TOP / f"{it}.log").open("a") as log:
                self.hosts[it] = subprocess.Popen(
                    command, cwd=TOP, stdout=log, stderr=log, start_new_session=True
                )

    def signal(self, machine, how):
        with suppress(ProcessLookupError):
            os.killpg(self.hosts[machine].pid, how)

    def halt(self, *machines):
        for it in machines:
            self.signal(it, signal.SIGKILL)
            self.hosts.pop(it).wait()

    def pool(self, *words, at=None, check=False):
        return self.flexgate(
            "pool", *words, f"--folder={at or next(iter(self.hosts))}", check=check
        ).stdout

    def homes(self):
        own = json.loads(self.pool("status", "--json"))["areas"]["t"]
        return own["active"], own["standby"]

    def open(self, machine, method, path, body=None, patience_s=60):
        connection = http.client.HTTPConnection("127.0.0.1", self.api[machine], timeout=patience_s)
        connection.request(method, path, body, {"Authorization": f"Bearer {self.key}"})
        return connection.getresponse()

    def send_to(self, machine, name, text):
        return request(self.api[machine], f"/areas/t/inputs/{name}", self.key, text, 30)

    def follow(self):
        return Follower(self)


def given_in(told, start):
    """What these rows tell the battery in the period from `start`. None means hold."""
    own = (it for it in told or [] if it["id"] == "store" and unix(it["time"]) == start)
    return next((complex(float(it["p_mw"]), float(it["q_mvar"])) for it in own), None)


def overloads(given):
    """Whether that output overloads the line when the hydro plant is off."""
    return given is not None and loading(given, False) > 1.02


def pool_with_gateway(machines="abc", spares="", folder="far", settings=""):
    """In its first period, with the hydro plant's closed breaker at address 10."""
    room = PooledRoom(machines, spares)
    source = room.source()
    gateway = Gateway(room, "gateway", folder, "t", source, BREAKER, settings)
    room.run_first_period(gateway)
    return room, source, gateway


class LogPipe:
    """Makes a log file a pipe to a collector, such as journald. Call it before the process starts."""

    def __init__(self, path):
        os.mkfifo(path)
        self.path, self.is_stalled = path, False
        self.end = os.open(path, os.O_RDWR | os.O_NONBLOCK)
        threading.Thread(target=self.collect, daemon=True).start()

    def collect(self):
        while not (time.sleep(0.02) or self.is_stalled):
            with suppress(BlockingIOError):
                os.read(self.end, 1 << 16)

    def stall(self):
        """The collector hangs, and earlier lines have filled its queue."""
        self.is_stalled = True
        time.sleep(0.1)
        with suppress(BlockingIOError):
            while True:
                os.write(self.end, b"\n")


class Gaps:
    """Notes the time in which a gateway's master has no valid output."""

    def __init__(self, gateway):
        self.gateway, self.spans, self.is_over = gateway, [], False
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        was_valid = True
        while not self.is_over:
            is_valid, now = self.gateway.given() is not None, time.monotonic()
            if not is_valid and was_valid:
                self.spans.append([now, now, self.gateway.flags()])
            elif not is_valid:
                self.spans[-1][1] = now
            was_valid = is_valid
            time.sleep(0.005)

    def end(self):
        self.is_over = True
        return [(round(it[1] - it[0], 2), it[2]) for it in self.spans]
