"""The small area of `one_area`, on a pool."""

import itertools
import os
import shutil
import time

from harness import PERIOD_S, TOP, cases, free_port, iso, unix
from harness.formats import charge_text, meter_text
from harness.one_area import SETTINGS, Site
from harness.plant import Plant, battery, flow
from harness.pool import Follower, Pool
from harness.registry import Registry


class LinePool(Pool):
    """A pool with the one area `t`: a line of 2 MVA to a factory and two batteries, in a live period."""

    now, _set_offset = Site.now, Site._set_offset

    def __init__(self, machines, load, prepare=lambda _: None, config=""):
        self.first = (int(time.time()) // PERIOD_S + 2) * PERIOD_S
        self._set_offset(self.first - 240 - time.time())
        os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
        self.machines, self.areas, self.cores = [f"m{n + 1}" for n in range(machines)], ["t"], {}
        self.doors, self.revisions = {it: free_port() for it in self.machines}, itertools.count(1)
        Registry.__init__(self, ["--start", iso(self.first)])
        self.configure(
            "scheduler", 'folder = "input"\nstate = "state"\nthreads = 1\n', "scheduler:s"
        )
        self.deliver("scheduler", "transmission.m", cases.TWO_BUSES)
        self.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\n")
        for it in self.machines:
            self.api[it], self.metrics[it] = free_port(), free_port()
            (TOP / it).mkdir()
        self.configure(
            "m1/t", f'folder = "input"\nstate = "state"\narchive = "archive"\n{config}\n', "area:t"
        )
        self.plant = Plant(
            [battery(it, 1.5, 40, 30) for it in "xy"], load, None, self.first, self.now
        )
        model = {
            "area.toml": SETTINGS,
            "network.m": cases.ONE_LINE,
            "devices.csv": self.plant.devices_text(),
        }
        for file, text in (model | {"profiles.csv": self.forecast()} | self.readings()).items():
            self.deliver("m1/t", file, text)
        self.flexgate("admin", "apply", "m1/t/input", "--base", "1,0", "--out", "t.toml")
        self.flexgate("admin", "enrol", "t.toml", "--operator", "op")
        self.pool("m1", "init", *(f"{it}=127.0.0.1:{self.doors[it]}" for it in self.machines))
        for it in self.machines[1:]:
            shutil.copy(TOP / "m1/pool.toml", TOP / it)
            shutil.copy(TOP / "m1/pool.key", TOP / it)
        self.key = (TOP / "m1/api-token").read_text().strip()
        prepare(self)
        self.start("scheduler", *self.machines)
        self.expect("a summary", lambda: self.has_summary("t"))
        if machines > 1:
            self.settle()
        self.follower = Follower(self)
        self.cycle_passes()
        self.go(5)
        self.read_all()
        self.expect("outputs", self.told)

    def go(self, second):
        self._set_offset(self.first + second - time.time())
        time.sleep(1.5)

    def forecast(self):
        lines = (f"{iso(self.plant.at(n))},{self.plant.load.get(n, 1.0)}\n" for n in range(-2, 130))
        return "time,factory\n" + "".join(lines)

    def readings(self, _=None):
        at = iso(round(self.now(), 3))
        return {
            "meter.csv": meter_text(at, 1, 0),
            "charge.csv": charge_text(at, {"x": 30, "y": 30}),
        }

    def told(self):
        """The stream's rows for the running period."""
        start = self.plant.at(self.plant.period())
        rows = [it for it in self.follower.rows.get("t", []) if unix(it["time"]) == start]
        return {it["id"]: complex(float(it["p_mw"]), float(it["q_mvar"])) for it in rows}

    def loading(self, out=()):
        given = sum(power for name, power in self.told().items() if name not in out)
        return flow(self.plant.load.get(self.plant.period(), 1.0) - given)[1]

    def own(self, machine=None):
        return self.state_of(machine)["areas"]["t"]
