"""A live exchange with a scheduler on its own clock, and the one area `t`, whose plant obeys it.

Idle minutes are skipped by moving every process's clock on together, through FLEXGATE_CLOCK_OFFSET_FILE.
"""

import os
import threading
import time

from . import cases
from .api import records
from .formats import PERIOD_S, charge_text, iso, meter_text, rows_if_any, unix
from .plant import Plant
from .registry import Registry
from .script import TOP, Stuck
from .waiting import until

SETTINGS = """id = "t"
operator = "op"
network = "network.m"
interface_voltage_pu = [0.99, 1.01]
price_per_mwh = 500
[forecast_error]
load = 0
solar = 0
"""


class Site(Registry):
    """Period 0 is cycle 1's first. `prepare(self)` runs before the area is enrolled."""

    COMMAND_S, STEP_S = 60, 30

    def __init__(self, batteries, load=None, clock="", lead=300, area_config="", prepare=None):
        self.lead, self.load = lead, dict(load or {})
        first = (int(time.time() + lead + 40) // PERIOD_S + 1) * PERIOD_S
        self._set_offset(first - lead - 40 - time.time())
        os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
        super().__init__(["--start", iso(first)])
        head = 'folder = "input"\nstate = "state"\n'
        self.configure("scheduler", f"{head}threads = 1\n[clock]\n{clock}\n", "scheduler:s")
        self.deliver("scheduler", "transmission.m", cases.TWO_BUSES)
        self.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\n")

        head += f'archive = "archive"\n{self.listeners("area")}{area_config}\n'
        self.configure("area", head, "area:t", self.addresses(through="area"))
        self.plant = Plant(batteries, self.load, self.state("area") / "outputs", first, self.now)
        self.at, self.orders = self.plant.at, self.plant.orders
        self.deliver("area", "area.toml", SETTINGS)
        self.deliver("area", "network.m", cases.ONE_LINE)
        self.deliver("area", "devices.csv", self.plant.devices_text())
        self.forecast()
        if prepare:
            prepare(self)
        self.flexgate("admin", "apply", "area/input", "--base", "1,0", "--out", "t.toml")
        self.flexgate("admin", "enrol", "t.toml", "--operator", "op")
        # The plant can't say what a script's own devices draw, and a wrong reading costs the area its pass.
        is_modelled = "\nfactory," in self.held("area", "devices.csv")
        has_meter = is_modelled or self.read_meter.__qualname__ != "Site.read_meter"
        if planned := not has_meter and self.planned("area"):
            self.deliver("area", "meter.csv", meter_text(iso(round(self.now(), 3)), *planned))
        else:
            self.read_meter()
        self.read_charge()
        self.start("scheduler", "area")
        threading.Thread(target=self.plant.run, daemon=True).start()
        self.wait_for_summary()

    # Time.

    def now(self):
        return time.time() + self.offset

    def _set_offset(self, seconds):
        self.offset = seconds
        (TOP / "offset.new").write_text(str(seconds))
        (TOP / "offset.new").rename(TOP / "offset")

    def go_to(self, period, minutes=0):
        """Lets the plant run until then. It stops for a moment just after each period's start."""
        goal = self.at(period, minutes)
        while (now := self.now()) < goal:
            edge = self.at(self.plant.period(now) + 1)
            with self.plant.lock:
                self._set_offset(self.offset + max(0, min(goal, edge) - self.now()))
                self.plant.step()
            if edge <= goal:
                time.sleep(1.3)

    # Live inputs.

    def forecast(self):
        lines = (f"{iso(self.at(n))},{self.load.get(n, 1.0)},0,0.5\n" for n in range(-2, 130))
        self.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))

    def read_meter(self):
        exchange = self.plant.flow()[0]
        text = meter_text(iso(round(self.now(), 3)), f"{exchange.real:.6f}", f"{exchange.imag:.6f}")
        self.deliver("area", "meter.csv", text)

    def read_charge(self):
        with self.plant.lock:
            self.plant.step()
            held = {name: f"{mwh:.6f}" for name, mwh in self.plant.energy.items()}
            at = iso(round(self.plant.reached, 3))
        self.deliver("area", "charge.csv", charge_text(at, held))

    def read(self):
        self.read_meter()
        self.read_charge()
        time.sleep(0.5)

    # Looking, and working the gate.

    def loading(self):
        return self.plant.flow()[1]

    def table(self, name):
        """The period, device and MW of each row of an output file."""
        return [
            (self.plant.period(unix(it["time"])), it["id"], round(float(it["p_mw"]), 3))
            for it in rows_if_any(self.plant.outputs / name)
        ]

    def wait_for_summary(self, must=True):
        time.sleep(0.5)
        if must:
            return self.expect("a summary", lambda: self.has_summary("t"))
        return until(lambda: self.has_summary("t") or self.status("area")["uncertified"], 10)

    def verdict(self, cycle):
        result = self.expect(f"the result of cycle {cycle}", lambda: self.results("t").get(cycle))
        time.sleep(0.5)
        return records.Verdict.Name(result.verdict).removeprefix("VERDICT_").lower()

    def gate(self, period):
        """Goes to the gate of the cycle that starts with `period`, and waits for its schedule."""
        cycle = self.cycle()
        if unix(cycle.start) != self.at(period):
            raise Stuck(f"the open cycle starts at {cycle.start}, not with period {period}")
        self.go_to(period, -(self.lead + 20) / 60)
        time.sleep(1)  # The replicas agree on the time anew, so the gate isn't stamped long ago.
        self.go_to(period, -self.lead / 60)
        self.expect(f"cycle {cycle.number} to end", lambda: self.cycle().number > cycle.number)
        if not self.overview().last_ended.HasField("schedule"):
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
