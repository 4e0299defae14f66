"""A live exchange on loopback with one small area, and a plant that obeys the area's output files.

Three replicas, one scheduler with its default `[clock]` (gates five minutes before each period), and
the area `t`: a 2 MVA line to one bus with a factory and whatever devices a script asks for.

Idle minutes are skipped by moving every process's clock on together, through the drills' own
FLEXGATE_CLOCK_OFFSET_FILE. `--real-time` waits them out instead, and sets no such variable.
It needs Python 3.11 with clients/python/requirements.txt. Run from the root of a checkout.
"""

import csv
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from pathlib import Path

sys.dont_write_bytecode = True
os.environ.update(GRPC_VERBOSITY="NONE", GRPC_ENABLE_FORK_SUPPORT="0")
FLEXGATE = os.path.abspath(shutil.which(os.environ["FLEXGATE"]) or os.environ["FLEXGATE"])
CONTROL, REAL_TIME, VERBOSE = (flag in sys.argv for flag in ("--control", "--real-time", "-v"))
PERIOD, MINUTE = 900, 60
RATING_MVA, IMPEDANCE = 2.0, complex(0.001, 0.002)
ROWS = 130

NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 20 1 1.1 0.9;
 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9;
];
mpc.gen = [ 1 0 0 999 -999 1 1 1 999 -999; ];
mpc.branch = [ 1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; ];
"""
TRANSMISSION = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 110 1 1.06 0.95;
 2 1 5 1 0 0 1 1 0 110 1 1.06 0.95;
];
mpc.gen = [ 1 0 0 100 -100 1.02 100 1 200 -100; ];
mpc.branch = [ 1 2 0.005 0.02 0 100 0 0 0 0 1 -360 360; ];
mpc.gencost = [ 2 0 0 3 0.01 40 0; ];
"""


class Stuck(Exception):
    """A step that had to succeed did not, so there is no verdict."""


def iso(seconds):
    return datetime.fromtimestamp(round(seconds, 3), UTC).isoformat().replace("+00:00", "Z")


def unix(stamp):
    return datetime.fromisoformat(stamp).timestamp()


def rows(file):
    try:
        return list(csv.DictReader(Path(file).read_text().splitlines()))
    except FileNotFoundError:
        return []


def until(look, patience_s):
    deadline = time.monotonic() + patience_s
    while time.monotonic() < deadline:
        with suppress(FileNotFoundError, json.JSONDecodeError, RegistryError):
            if seen := look():
                return seen
        time.sleep(0.05)
    return None


def expect(what, look, patience_s=30):
    if seen := until(look, patience_s):
        return seen
    raise Stuck(f"waited {patience_s} s for {what}")


def flow(drawn):
    """The exchange and the line's loading (1 is its rating) when bus 2 draws this, at 1 pu."""
    voltage = 1 + 0j
    for _ in range(30):
        voltage = 1 - IMPEDANCE * (drawn / voltage).conjugate()
    exchange = drawn / voltage
    return exchange, max(abs(drawn), abs(exchange)) / RATING_MVA


def battery(name, mw, mwh, holds):
    return dict(id=name, kind="battery", p_mw=mw, q_mvar=0.3, e_mwh=mwh, soc=holds / mwh)


class Proxy:
    """Passes TCP on to one of this exchange's replicas, unless it is cut."""

    def __init__(self, port):
        self.port_to, self.is_cut, self.open = port, False, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            near, _ = self.listener.accept()
            try:
                if self.is_cut:
                    raise OSError
                far = socket.create_connection(("127.0.0.1", self.port_to))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for ends in ((near, far), (far, near)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    @staticmethod
    def _pump(source, sink):
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def cut(self, is_cut):
        self.is_cut = is_cut
        while is_cut and self.open:
            with suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)


class Exchange:
    """`load` maps a period (0 is cycle 1's first) to the factory's MW. It is 1 MW elsewhere."""

    def __init__(
        self,
        top,
        cleanup,
        devices,
        load=None,
        sun=None,
        clock="",
        lead=300,
        settings="",
        errors=(0, 0),
        area_config="",
        prepare=None,
    ):
        self.top, self.cleanup, self.devices, self.lead = top, cleanup, devices, lead
        self.load, self.sun = dict(load or {}), dict(sun or {})
        self.running, self.offset, self.lock = {}, 0.0, threading.RLock()
        self.environment = dict(os.environ)
        self.first = (int(time.time() + lead + 40) // PERIOD + 1) * PERIOD
        if not REAL_TIME:
            self.offset = self.first - lead - 40 - time.time()
            (top / "offset").write_text(str(self.offset))
            self.environment["FLEXGATE_CLOCK_OFFSET_FILE"] = str(top / "offset")
        self.ports = [self._port() for _ in range(3)]
        self.api_port, self.metrics_port = self._port(), self._port()
        self.proxies = [Proxy(port) for port in self.ports]
        cleanup.callback(self._stop_all)

        self.flexgate("admin", "create-ca", "ca")
        self._configure("admin", "admin:northmark", "", self.ports)
        (top / "flexgate.toml").write_text(self._table("admin/keys", self.ports))
        peers = ", ".join(
            f'{{ id = {n}, address = "127.0.0.1:{p}" }}' for n, p in enumerate(self.ports, 1)
        )
        for n, port in enumerate(self.ports, 1):
            head = f'id = {n}\nlisten = "127.0.0.1:{port}"\nstate = "state"\nidentity = "keys"\nreplicas = [{peers}]\n'
            self._configure(f"registry-{n}", f"replica:{n}", head, None)
            self.start(f"registry-{n}")
        self.flexgate("admin", "form", "--start", iso(self.first))
        self.admin = cleanup.enter_context(Client(top / "admin/config.toml", 5))

        self._configure(
            "scheduler",
            "scheduler:s",
            f'folder = "input"\nstate = "state"\nthreads = 1\n[clock]\n{clock}\n',
            self.ports,
        )
        (top / "scheduler/input").mkdir()
        (top / "scheduler/input/transmission.m").write_text(TRANSMISSION)
        (top / "scheduler/input/interfaces.csv").write_text("area,bus\nt,2\n")

        head = (
            f'folder = "input"\nstate = "state"\narchive = "archive"\nlisten = "127.0.0.1:{self.api_port}"\n'
            f'metrics = "127.0.0.1:{self.metrics_port}"\n{area_config}\n'
        )
        self._configure("area", "area:t", head, [proxy.port for proxy in self.proxies])
        self.input, self.state = top / "area/input", top / "area/state"
        self.outputs = self.state / "outputs"
        self.input.mkdir()
        self.deliver(
            "area.toml",
            'id = "t"\noperator = "op"\nnetwork = "network.m"\ninterface_voltage_pu = [0.99, 1.01]\n'
            f"price_per_mwh = 500\n{settings}\n[forecast_error]\nload = {errors[0]}\nsolar = {errors[1]}\n",
        )
        self.deliver("network.m", NETWORK)
        self.deliver("devices.csv", self.devices_text())
        self.forecast()
        self.apply_flags, self.after_enrolment, self.area_environment = [], lambda: None, {}
        if prepare:
            prepare(self)
        self.flexgate(
            "admin", "apply", self.input, "--base", "1,0", "--out", "t.toml", *self.apply_flags
        )
        self.flexgate("admin", "enrol", "t.toml", "--operator", "op")
        self.after_enrolment()

        self.energy = {d["id"]: d["e_mwh"] * d["soc"] for d in devices if d["kind"] == "battery"}
        self.capacity = {d["id"]: d["e_mwh"] for d in devices if d["kind"] == "battery"}
        self.plant_at, self.worst = self.now(), {}
        self.read_meter()
        self.read_charge()
        self.start("scheduler")
        self.start("area")
        self.is_over = False
        cleanup.callback(setattr, self, "is_over", True)
        threading.Thread(target=self._run_plant, daemon=True).start()
        self.wait_for_summary()

    # Setting up.

    def _port(self):
        holder = self.cleanup.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        return holder.getsockname()[1]

    @staticmethod
    def _table(keys, ports):
        return f'[registry]\nreplicas = {json.dumps([f"127.0.0.1:{p}" for p in ports])}\nidentity = "{keys}"\n'

    def _configure(self, name, identity, head, ports):
        (self.top / name).mkdir()
        self.flexgate("admin", "issue", identity, "--ca", "ca", "--keys", f"{name}/keys")
        (self.top / name / "config.toml").write_text(
            head + (self._table("keys", ports) if ports else "")
        )

    def flexgate(self, *words, check=True):
        done = subprocess.run(
            [FLEXGATE, *map(str, words)],
            cwd=self.top,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=60,
        )
        if check and done.returncode:
            raise Stuck(f"`flexgate {words[0]} {words[1]}` said: {done.stderr.strip()[-300:]}")
        return done

    def start(self, name):
        with (self.top / name / "log").open("a") as log:
            self.running[name] = subprocess.Popen(
                [FLEXGATE, name.split("-")[0], "--config", "config.toml"],
                cwd=self.top / name,
                stdout=log,
                stderr=log,
                env=self.environment | (self.area_environment if name == "area" else {}),
            )

    def signal(self, name, how):
        self.running[name].send_signal(how)

    def kill(self, name):
        process = self.running.pop(name)
        process.kill()
        process.wait()

    def _stop_all(self):
        for name in list(self.running):
            self.kill(name)

    def cut(self, is_cut=True):
        for proxy in self.proxies:
            proxy.cut(is_cut)

    # Time.

    def now(self):
        return time.time() + self.offset

    def at(self, period, minutes=0):
        return self.first + PERIOD * period + MINUTE * minutes

    def period(self, at=None):
        return int(((at or self.now()) - self.first) // PERIOD)

    def go_to(self, period, minutes=0):
        """Lets the plant run until then. It stops for a moment just after each period's start."""
        goal = self.at(period, minutes)
        while (now := self.now()) < goal:
            edge = self.at(self.period(now) + 1)
            self._move(min(goal, edge))
            if edge <= goal:
                time.sleep(1.3)

    def _move(self, goal):
        if REAL_TIME:
            return time.sleep(max(0, goal - self.now()))
        with self.lock:
            self.offset += max(0, goal - self.now())
            (self.top / "offset.new").write_text(str(self.offset))
            (self.top / "offset.new").rename(self.top / "offset")
            self._step()

    def say(self, text):
        if VERBOSE:
            minutes = (self.now() - self.at(self.period())) / MINUTE
            held = ", ".join(f"{name} {mwh:.3f}" for name, mwh in self.energy.items())
            print(f"[period {self.period()} + {minutes:4.1f} min; {held}] {text}", flush=True)

    # The plant. It obeys whichever file has rows for the running period. With none, batteries idle.

    def orders(self, period):
        for name in ("running.csv", "now.csv"):
            found = {
                row["id"]: complex(float(row["p_mw"]), float(row["q_mvar"]))
                for row in rows(self.outputs / name)
                if unix(row["time"]) == self.at(period)
            }
            if found:
                return found
        return {}

    def drawn(self, period, orders):
        """What bus 2 draws. An empty battery gives nothing, and a full one takes nothing."""
        drawn = complex(self.load.get(period, 1.0))
        for device in self.devices:
            name, told = device["id"], orders.get(device["id"])
            if device["kind"] == "solar":
                there = device["p_mw"] * self.sun.get(period, 0)
                drawn -= there if told is None else complex(min(told.real, there), told.imag)
            elif told is not None and device["kind"] == "battery":
                can = (
                    self.energy[name] > 0
                    if told.real > 0
                    else self.energy[name] < self.capacity[name]
                )
                drawn -= told if can else complex(0, told.imag)
        return drawn

    def _step(self):
        with self.lock:
            now = self.now()
            while self.plant_at < now:
                period = self.period(self.plant_at)
                end, orders = min(now, self.at(period + 1)), self.orders(period)
                for name in self.energy:
                    moved = orders.get(name, 0j).real * (end - self.plant_at) / 3600
                    self.energy[name] = min(max(self.energy[name] - moved, 0), self.capacity[name])
                self.plant_at = end

    def _run_plant(self):
        while not self.is_over:
            self._step()
            time.sleep(0.02)

    def overdraft(self, period):
        """The MWh by which the orders for `period` would overdraw the batteries, from now on."""
        with self.lock:
            self._step()
            left, now = dict(self.energy), self.now()
            for each in range(self.period(now), period + 1):
                hours = (self.at(each + 1) - max(now, self.at(each))) / 3600
                for name, told in self.orders(each).items():
                    if name in left:
                        left[name] -= told.real * hours
            return sum(max(-mwh, 0) for mwh in left.values())

    def loading(self):
        with self.lock:
            self._step()
            return flow(self.drawn(self.period(), self.orders(self.period())))[1]

    # Live inputs.

    def deliver(self, name, text):
        draft = self.input / f".{name}"
        draft.write_text(text)
        draft.rename(self.input / name)

    def devices_text(self):
        columns = [
            "id",
            "bus",
            "kind",
            "p_mw",
            "q_mvar",
            "s_mva",
            "e_mwh",
            "soc",
            "efficiency",
            "profile",
            "limit_profile",
            "p_min_mw",
        ]
        devices = [dict(id="factory", kind="load", p_mw=1, profile="factory"), *self.devices]
        lines = [
            ",".join(str(({"bus": 2} | device).get(column, "")) for column in columns)
            for device in devices
        ]
        return "\n".join([",".join(columns), *lines, ""])

    def forecast_text(self, first=-2, last=ROWS):
        lines = (
            f"{iso(self.at(n))},{self.load.get(n, 1.0)},{self.sun.get(n, 0)},0.5\n"
            for n in range(first, last)
        )
        return "time,factory,sun,half\n" + "".join(lines)

    def forecast(self, first=-2, last=ROWS):
        self.deliver("profiles.csv", self.forecast_text(first, last))

    def read_meter(self):
        with self.lock:
            exchange = flow(self.drawn(self.period(), self.orders(self.period())))[0]
        self.deliver(
            "meter.csv",
            f"time,p_mw,q_mvar\n{iso(self.now())},{exchange.real:.6f},{exchange.imag:.6f}\n",
        )

    def read_charge(self):
        """A true reading of every battery, dated now."""
        with self.lock:
            self._step()
            lines = "".join(
                f"{iso(self.plant_at)},{name},{mwh:.6f}\n" for name, mwh in self.energy.items()
            )
        if lines:
            self.deliver("charge.csv", "time,id,mwh\n" + lines)

    def read(self):
        self.read_meter()
        self.read_charge()
        time.sleep(0.5)

    def http(self, method, path, body=None, port=None):
        token = (self.state / "api-token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{port or self.api_port}{path}",
            body and body.encode(),
            {"Authorization": f"Bearer {token}"},
            method=method,
        )
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                request, timeout=10
            ) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    # Looking.

    def view(self):
        return self.admin.call("Watch", calls.WatchRequest(area="t"), records.AreaView)

    def status(self):
        return json.loads((self.state / "status.json").read_text())

    def has_summary(self):
        return self.view().status.basis.summary.quality == records.QUALITY_FULL

    def wait_for_summary(self, must=True):
        time.sleep(0.5)
        if must:
            return expect("a summary", self.has_summary)
        return until(lambda: self.has_summary() or self.status()["uncertified"], 10)

    def results(self):
        request = calls.ListReportsRequest(span=calls.Span(first_cycle=1, limit=1000), area="t")
        return {
            it.cycle: it.verification
            for it in self.admin.call("ListReports", request, calls.Reports).items
        }

    def verdict(self, cycle, patience_s=30):
        result = expect(
            f"the result of cycle {cycle}", lambda: self.results().get(cycle), patience_s
        )
        time.sleep(0.5)
        verdict = records.Verdict.Name(result.verdict).removeprefix("VERDICT_").lower()
        self.say(f"cycle {cycle}: {verdict} {result.detail}; now.csv {self.table('now.csv')}")
        return verdict

    def table(self, name):
        return [
            (round((unix(r["time"]) - self.first) / PERIOD), r["id"], round(float(r["p_mw"]), 3))
            for r in rows(self.outputs / name)
        ]

    def gate(self, period):
        """Goes to the gate of the cycle that starts with `period`, and waits for its schedule."""
        cycle = self.admin.overview().cycle
        if unix(cycle.start) != self.at(period):
            raise Stuck(f"the open cycle starts at {cycle.start}, not with period {period}")
        self.go_to(period, -(self.lead + 20) / MINUTE)
        time.sleep(1)  # The replicas agree on the time anew, so the gate isn't stamped long ago.
        self.go_to(period, -self.lead / MINUTE)
        expect(
            f"cycle {cycle.number} to end",
            lambda: self.admin.overview().cycle.number > cycle.number,
        )
        if not self.admin.overview().last_ended.HasField("schedule"):
            raise Stuck(f"cycle {cycle.number} was skipped")
        return cycle.number

    def on_summary(self, cycle):
        return self.admin.setpoints("t", cycle).basis.HasField("summary")

    def pass_gate(self, period):
        self.wait_for_summary()
        cycle = self.gate(period)
        if self.verdict(cycle) != "passed" or not self.on_summary(cycle):
            raise Stuck(f"cycle {cycle} did not pass on a summary")
        return cycle


def main(check):
    """`check(exchange_maker)` returns whether the promise held, and one line."""
    global Client, RegistryError, calls, records
    with ExitStack() as cleanup:
        top = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        try:
            (top / "stubs").mkdir()
            protos = Path("crates/protocol/proto")
            subprocess.run(
                [
                    sys.executable,
                    "-m",
                    "grpc_tools.protoc",
                    f"--proto_path={protos}",
                    f"--python_out={top / 'stubs'}",
                    *map(str, protos.glob("*.proto")),
                ],
                check=True,
            )
            sys.path[:0] = [str(top / "stubs"), "clients/python"]
            import records_pb2 as records
            import registry_pb2 as calls
            from flexgate_client import Client, RegistryError

            held, line = check(lambda *args, **options: Exchange(top, cleanup, *args, **options))
            code = 0 if held else 1
        except Exception as error:
            if VERBOSE or not isinstance(error, Stuck):
                traceback.print_exc()
            code, line = 2, str(error)
        if "--log" in sys.argv and (top / "area/log").exists():
            print((top / "area/log").read_text())
    print(f"{['holds', 'BUG', 'no verdict'][code]}: {line}", flush=True)
    os._exit(code)


def judge_charge(x, period):
    """Goes through `period`'s gate. A pass, or outputs, must not overdraw the plant's true charge."""
    x.wait_for_summary(must=False)
    cycle = x.gate(period)
    verdict = x.verdict(cycle)
    time.sleep(1)
    return judge_outputs(
        x, period, f"{verdict} on {'a summary' if x.on_summary(cycle) else 'fallback'}"
    )


def judge_outputs(x, period, what):
    short = x.overdraft(period)
    x.go_to(period, 0)
    held, asked = sum(x.energy.values()), sum(it.real for it in x.orders(period).values()) / 4
    x.signal("scheduler", signal.SIGSTOP)  # So that the period can be watched to its end.
    x.go_to(period, 14.5)
    alarm = "an" if x.status()["alarm"] else "no"
    line = (
        f"{what}: the outputs ask {asked:.3f} MWh of a battery that holds {held:.3f}; "
        f"line at {x.loading():.0%} late in the period, {alarm} alarm"
    )
    return short < 0.005, line


def small_disk(kilobytes):
    """A `prepare` step that puts the area's state on a tmpfs of its own. It needs the right to mount."""

    def prepare(x):
        x.state.mkdir()
        if subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={kilobytes}k", "tmpfs", x.state]
        ).returncode:
            raise Stuck("a tmpfs could not be mounted")
        x.cleanup.callback(subprocess.run, ["umount", "--lazy", x.state])

    return prepare
