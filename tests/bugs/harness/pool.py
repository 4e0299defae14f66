"""A live exchange whose generated areas run on a pool of machines, set up as docs/pool.md says.

Each machine is a `flexgate areas` in a folder and a process group of its own. The control system uses only
the pool's API.
"""

import http.client
import io
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import threading
import time
from contextlib import suppress

from .formats import PERIOD_S, charge_text, iso, meter_text, rows, rows_in, unix
from .processes import free_port
from .processes import http as request
from .registry import Registry
from .script import FLEXGATE, TOP, Stuck


class Follower:
    """Reads the stream of outputs from any machine that answers, and follows the highest incarnation."""

    def __init__(self, pool):
        self.pool, self.highest, self.rows, self.writers = pool, {}, {}, {}
        # When each area was told to hold, and when it was last given a new incarnation's rows.
        self.gaps, self.moved_at, self.breaches, self.lost = [], {}, [], set()
        self.lock = threading.Lock()
        # With two connections, one machine's stop delays nothing.
        for machines in pool.machines, pool.machines[::-1]:
            threading.Thread(target=self.run, args=[machines], daemon=True).start()

    def run(self, machines):
        for machine in itertools.cycle(machines):
            with suppress(OSError, http.client.HTTPException):
                for line in self.pool.open(machine, "GET", "/events", patience_s=3):
                    if line.startswith(b"data: ") and line.endswith(b"\n"):
                        with self.lock:
                            self.take(json.loads(line[6:]))
            time.sleep(0.05)

    def take(self, event):
        area, incarnation = event["area"], event["incarnation"]
        if self.writers.setdefault((area, incarnation), event["machine"]) != event["machine"]:
            self.breaches.append(f"two machines have named incarnation {incarnation} of {area}")
        if incarnation < self.highest.get(area, 0):
            return
        if "now" not in event:
            return self.lost.add(area)
        self.lost.discard(area)
        told = rows_in(event["running"]) + rows_in(event["now"])
        if self.rows.get(area) and not told:
            self.gaps.append(area)
        if told and (incarnation > self.highest.get(area, 0) or not self.rows.get(area)):
            self.moved_at[area] = time.monotonic()
        self.highest[area], self.rows[area] = incarnation, told
        return None


class Pool(Registry):
    """`cores` gives each machine's, as `taskset` takes them. A `spare` has a folder, but isn't listed."""

    # The first schedule is for the next period, as a live exchange's is.
    PERIODS_AHEAD = 1

    def __init__(self, machines, areas, buses="40-60", cores=None, spares=0, generate=()):
        self.fleet, self.cores, self.revisions = TOP / "fleet", cores or {}, itertools.count(1)
        self.first = (int(time.time()) // PERIOD_S + self.PERIODS_AHEAD) * PERIOD_S
        self.machines = [f"m{n}" for n in range(1, machines + spares + 1)]
        self.doors = {it: free_port() for it in self.machines}
        super().__init__(["--start", iso(self.first)])
        size = ["--areas", areas, "--buses", buses, "--cycles", 16, *generate]
        self.flexgate("generate", *size, "--out", self.fleet)
        self.shift = self.first - unix(rows(self.fleet / "profiles.csv")[0]["time"])
        self.areas = sorted(it.name for it in (self.fleet / "areas").iterdir())
        for it in self.machines:
            self.api[it], self.metrics[it] = free_port(), free_port()
            (TOP / it).mkdir()
        self.configure("scheduler", 'folder = "input"\nstate = "state"\n', "scheduler:s")
        for file in "transmission.m", "interfaces.csv", "profiles.csv":
            self.deliver("scheduler", file, self.dated(self.fleet / file))
        self.start("scheduler")
        self.enrol(TOP / "m1")
        listed = self.machines[:machines]
        self.pool("m1", "init", *(f"{it}=127.0.0.1:{self.doors[it]}" for it in listed))
        for it in self.machines[1:]:
            shutil.copy(TOP / "m1/pool.toml", TOP / it)
            shutil.copy(TOP / "m1/pool.key", TOP / it)
        self.key = (TOP / "m1/api-token").read_text().strip()

    def dated(self, file):
        """The fleet's file, as if its first period were the exchange's."""
        return re.sub(
            r"(?m)^\d{4}-[^,]*", lambda it: iso(unix(it[0]) + self.shift), file.read_text()
        )

    def readings(self, area):
        now, devices = iso(int(time.time())), rows(self.fleet / "areas" / area / "devices.csv")
        stores = [it for it in devices if it["kind"] == "battery"]
        held = {it["id"]: float(it["e_mwh"]) * float(it["soc"]) for it in stores}
        return {"meter.csv": meter_text(now, 1, 0)} | (
            {"charge.csv": charge_text(now, held)} if held else {}
        )

    def enrol(self, folder):
        for area in self.areas:
            own = shutil.copytree(self.fleet / "areas" / area, folder / area / "input")
            settings = (own / "area.toml").read_text()
            files = self.readings(area) | {
                "area.toml": re.sub(r"(?m)^operator = .*", 'operator = "op01"', settings),
                "profiles.csv": self.dated(own / "profiles.csv"),
            }
            for file, text in files.items():
                (own / file).write_text(text)
        sha256 = lambda *words: ["--sha256", self.flexgate("admin", *words).stdout.split()[-1]]
        began = time.monotonic()
        sent = sha256("bundle", folder, "--out", "bundle.toml")
        signed = sha256(
            "enrol-bundle", "bundle.toml", "--operator=op01", "--out=signed.toml", *sent
        )
        self.flexgate("admin", "accept-bundle", "signed.toml", folder, *signed)
        self.enrolled_in_s = time.monotonic() - began

    # The machines.

    def pool(self, machine, *words, check=True):
        return self.flexgate("pool", "--folder", machine, *words, check=check)

    def launch(self, who, **options):
        if who not in self.doors:
            return super().launch(who, **options)
        pinned = ["taskset", "-c", self.cores[who]] if who in self.cores else []
        ports = [f"--api=127.0.0.1:{self.api[who]}", f"--metrics=127.0.0.1:{self.metrics[who]}"]
        with (TOP / f"{who}.log").open("a") as log:
            self.running[who] = subprocess.Popen(
                [*pinned, FLEXGATE, "areas", TOP / who, "--machine", who, *ports],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        return None

    def send(self, who, how):
        os.killpg(self.running[who].pid, how) if who in self.doors else super().send(who, how)

    def stop(self, *names, how=signal.SIGKILL):
        for who in set(names) & set(self.doors) & set(self.running):
            with suppress(ProcessLookupError):
                self.send(who, how)
        super().stop(*names, how=how)

    def list_machines(self, *names, head=""):
        lines = "".join(f'{it} = "127.0.0.1:{self.doors[it]}"\n' for it in names)
        for it in self.machines:
            (TOP / it / "pool.toml").write_text(f"{head}\n[machines]\n{lines}")

    def any_machine(self):
        return next(it for it in self.machines if it in self.running)

    # The API.

    def open(self, machine, method, path, body=None, patience_s=60):
        connection = http.client.HTTPConnection("127.0.0.1", self.api[machine], timeout=patience_s)
        connection.request(method, path, body, {"Authorization": f"Bearer {self.key}"})
        return connection.getresponse()

    def state_of(self, machine=None):
        code, text = request(self.api[machine or self.any_machine()], "/status", self.key)
        return json.loads(text) if code == 200 else {"areas": {}, "machines": {}}

    def pack(self, files):
        """A tar file with the next revision of each area's files."""
        revision, packed = next(self.revisions), io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w") as tar:
            for area, own in files.items():
                for file, text in own.items():
                    entry = tarfile.TarInfo(f"{area}/{file.replace('.', f'@{revision}.')}")
                    entry.size = len(text.encode())
                    tar.addfile(entry, io.BytesIO(text.encode()))
        return packed.getvalue()

    def post(self, tar, machine=None):
        reply = self.open(machine or self.any_machine(), "POST", "/inputs", tar)
        if reply.status != 200:
            raise Stuck(f"a bulk delivery got {reply.status}: {reply.read()}")
        return [json.loads(line) for line in reply]

    def read_all(self, machine=None):
        return self.post(self.pack({it: self.readings(it) for it in self.areas}), machine)

    # Waits.

    def is_settled(self, machine=None):
        """Whether every area runs with a summary and a standby, and has no third copy."""
        state = self.state_of(machine)
        is_up = lambda name: state["machines"][name]["up"]
        return len(state["areas"]) == len(self.areas) and all(
            it["state"] == "running"
            and it["has_summary"]
            and it["has_standby"]
            and sum(map(is_up, it["copies"])) == 2
            for it in state["areas"].values()
        )

    def settle(self):
        self.expect("the pool to settle", self.is_settled)

    def cycle_passes(self):
        """Closes a gate once every summary is full. Returns the areas that weren't scheduled."""
        self.expect("summaries", lambda: all(map(self.has_summary, self.areas)))
        cycle = self.gate()
        results = lambda: all(cycle in self.results(it) for it in self.areas)
        self.expect("results", results)
        return cycle
