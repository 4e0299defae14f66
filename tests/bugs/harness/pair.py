"""A live exchange whose one area `t` runs on two machines, `a` and `b`, each under `flexgate areas --peer`.

The plant follows docs/standby.md: the outputs whose `incarnation` is the highest that it has ever seen.
Its line's loading comes from the harness's own power flow, which shares nothing with flexgate.
"""

import os
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress

from harness import FLEXGATE, PERIOD_S, TOP, cases, free_port, iso, say, until
from harness.documents import numbered
from harness.one_area import SETTINGS, Site
from harness.plant import Plant, battery
from harness.processes import FEED
from harness.registry import Registry

BOTH = ("a", "b")


class Follower(Plant):
    """A device in `out` is out of service, and does nothing whatever it is told."""

    def __init__(self, *args):
        self.highest, self.followed, self.out = 0, "a", set()
        super().__init__(*args)

    @property
    def outputs(self):
        for name in BOTH:
            with suppress(OSError, ValueError):
                number = int((TOP / name / "t/state/outputs/incarnation").read_text())
                if number > self.highest:
                    self.highest, self.followed = number, name
        return TOP / self.followed / "t/state/outputs"

    @outputs.setter
    def outputs(self, _):
        pass

    def told(self, period):
        return {name: round(it.real, 3) for name, it in super().orders(period).items()}

    def orders(self, period):
        return {name: it for name, it in super().orders(period).items() if name not in self.out}


class Pair(Site):
    NETWORK, PLANT, APPLY = cases.ONE_LINE, Follower, ["--base", "1,0"]

    def __init__(self, batteries, load=None, config="", files=None, lead=300):
        self.lead, self.load, self.reached = lead, dict(load or {}), set(BOTH)
        first = (int(time.time() + lead + 120) // PERIOD_S + 1) * PERIOD_S
        self._set_offset(first - lead - 120 - time.time())
        os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
        Registry.__init__(self, ["--start", iso(first)])
        head = 'folder = "input"\nstate = "state"\n'
        self.configure("scheduler", f"{head}threads = 1\n[clock]\n", "scheduler:s")
        self.deliver("scheduler", "transmission.m", cases.TWO_BUSES)
        self.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\n")

        self.doors = {name: free_port() for name in BOTH}
        for name in BOTH:
            (self.folder(name) / "input").mkdir(parents=True)
            own = f'{head}archive = "archive"\n{self.listeners(name)}{config}\n'
            self.configure(name, own, name == "a" and "area:t", self.addresses(through=name))
        shutil.copytree(self.folder("a") / "keys", self.folder("b") / "keys")
        self.plant = self.PLANT(batteries, self.load, None, first, self.now)
        self.at, self.orders = self.plant.at, self.plant.orders
        self.reached = {"a"}
        model = {"area.toml": SETTINGS, "network.m": self.NETWORK}
        for file, text in (
            model | {"devices.csv": self.plant.devices_text()} | (files or {})
        ).items():
            self.deliver("a", file, text)
        self.forecast()
        self.flexgate("admin", "apply", "a/t/input", *self.APPLY, "--out", "t.toml")
        self.flexgate("admin", "enrol", "t.toml", "--operator", "op")
        self.enrolled()
        self.read_meter()
        self.read_charge()
        self.start("scheduler", "a")
        threading.Thread(target=self.plant.run, daemon=True).start()
        self.wait_for_summary()
        self.start("b")
        self.wait_in_step("b")
        self.reached = set(BOTH)

    def enrolled(self):
        pass

    def folder(self, who):
        return TOP / who / "t" if who in BOTH else super().folder(who)

    def deliver(self, name, file, text, revision=None):
        """`area` stands for each machine that the control system reaches."""
        document = None
        for each in sorted(self.reached) if name == "area" else [name]:
            document = super().deliver(each, file, text, revision)
        return document

    def put_all(self, file, text, revision=None):
        """Sends one document to each machine that is reached. Returns its revision, for a retry."""
        revision = revision or next(FEED.counter)
        name = numbered(file, revision)
        say(name, {it: self.put(it, name, text, 10) for it in sorted(self.reached)})
        return revision

    def launch(self, who, **options):
        if who not in BOTH:
            return super().launch(who, **options)
        other = "b" if who == "a" else "a"
        peer = self.links.address(who, other, self.doors[other])
        words = ["areas", TOP / who, "--peer", peer, "--listen", f"127.0.0.1:{self.doors[who]}"]
        with (TOP / f"{who}.log").open("a") as log:
            self.running[who] = subprocess.Popen(
                [FLEXGATE, *words],
                env=os.environ | self.environment.get(who, {}),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def send(self, who, how):
        os.killpg(self.running[who].pid, how) if who in BOTH else super().send(who, how)

    def stop(self, *names, how=signal.SIGKILL):
        for who in set(names) & set(BOTH) & set(self.running):
            with suppress(ProcessLookupError):
                self.send(who, how)
        super().stop(*names, how=how)

    def fail(self, who):
        """The machine goes off, and gets no deliveries."""
        self.reached.discard(who)
        self.stop(who)
        time.sleep(0.1)

    def boot(self, who):
        (self.state(who) / "status.json").unlink(missing_ok=True)
        self.start(who)
        self.reached.add(who)

    def wait_in_step(self, who):
        def look():
            status = self.status(who)
            return status["waiting"] and "standby" not in status["warnings"]

        self.expect(f"{who} to be a standby", look)
        time.sleep(2.5)

    def wait_followed(self, who):
        self.expect(f"{who}'s outputs", lambda: self.plant.outputs and self.plant.followed == who)

    def complaints(self, who):
        """Its alarms and refusals. That the other machine is down doesn't count."""
        status = self.status(who)
        return [
            it for it in (status["alarm"], status["uncertified"], *status["refused"].values()) if it
        ]

    def judge(self, who, period, wait_s=6):
        """It holds if the line is within its rating, or if the copy has withdrawn its outputs."""
        time.sleep(wait_s)
        is_safe = lambda: self.loading() < 1.001 or not self.plant.told(period)
        holds = bool(until(is_safe, 5))
        line = (
            f"incarnation {self.plant.highest} on {self.plant.followed} tells {self.plant.told(period)} MW;"
            f" out of service: {sorted(self.plant.out)}; the line is at {self.loading():.0%};"
            f" summary current: {self.has_summary('t')}; its alarms and refusals: {self.complaints(who)}"
        )
        return holds, line

    def serves(self, who, period, wait_s=6):
        """The same for a copy that can have every document, and so must have outputs too."""
        holds, line = self.judge(who, period, wait_s)
        return holds and bool(
            until(lambda: self.plant.told(period), 5)
        ) and self.loading() < 1.001, line

    def lacks(self, who, file):
        return "which this copy lacks" in self.status(who)["refused"].get(file, "")

    def show(self, what, period=0):
        say(
            f"{what}: {self.plant.followed} tells {self.plant.told(period)}, the line is at {self.loading():.0%}"
        )


def running_on_two_batteries(peak=0):
    """A minute into period 0. In the period `peak`, the line needs battery x or y."""
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={peak: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    return x
