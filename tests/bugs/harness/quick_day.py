"""One live area `t`, whose batteries follow its outputs exactly, and a clock that skips the idle minutes."""

import os
import time

from harness import TOP, iso, rows_in, unix
from harness.api import records
from harness.formats import PERIOD_S, charge_text, meter_text, rows_if_any
from harness.registry import Registry
from harness.script import Stuck

# A MWh costs 100 times the share of the load, which dwarfs the area.
PRICED_GRID = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 10000 0 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 9000 -9000 1.02 100 1 40000 0];
mpc.branch = [1 2 0 0.0001 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.005 0 0];
"""


class QuickDay(Registry):
    """`forecast(period)` gives the area's profiles by name, and `price(period)` what a MWh costs."""

    def __init__(self, files, forecast, price, periods, orders=()):
        self.first = (int(time.time()) // 86400 + 1) * 86400
        self.set_clock(self.at(0) - 420)
        os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
        super().__init__(["--start", iso(self.first)])
        head, span = 'folder = "input"\nstate = "state"\n', range(-2, periods + 100)
        self.configure("scheduler", f'{head}outputs = "outputs"\nthreads = 1\n', "scheduler:s")
        self.deliver("scheduler", "transmission.m", PRICED_GRID)
        self.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\n")
        self.deliver(
            "scheduler", "profiles.csv", self.table(span, lambda n: {"load": price(n) / 100})
        )
        if orders:
            lines = (
                f"t,{iso(self.at(a))},{iso(self.at(b))},{low},{high}\n"
                for a, b, low, high in orders
            )
            self.deliver(
                "scheduler", "orders.csv", "area,from,until,min_mw,max_mw\n" + "".join(lines)
            )

        self.configure("area", f"{head}max_age = {{ forecast_s = 400000 }}\n", "area:t")
        for name, text in (files | {"profiles.csv": self.table(span, forecast)}).items():
            self.deliver("area", name, text)
        self.stores = {
            it["id"]: it for it in rows_in(files["devices.csv"]) if it["kind"] == "battery"
        }
        self.held = {
            name: float(it["e_mwh"]) * float(it["soc"]) for name, it in self.stores.items()
        }
        self.told, self.exchange = dict.fromkeys(self.stores, 0.0), self.planned("area")
        self.flexgate("admin", "apply", "area/input", "--base", "1,0", "--out", "t.toml")
        self.flexgate("admin", "enrol", "t.toml", "--operator", "op")
        self.read()
        self.start("scheduler", "area")

    def at(self, period):
        return self.first + PERIOD_S * period

    def table(self, span, row):
        lines = (",".join([iso(self.at(n)), *map(str, row(n).values())]) for n in span)
        return "\n".join([",".join(["time", *row(0)]), *lines, ""])

    def set_clock(self, moment):
        self.moment = moment
        (TOP / "offset.new").write_text(str(moment - time.time()))
        (TOP / "offset.new").rename(TOP / "offset")

    def go_to(self, moment):
        for name, p_mw in self.told.items():
            efficiency = float(self.stores[name].get("efficiency") or 1)
            drain = p_mw / efficiency if p_mw > 0 else p_mw * efficiency
            self.held[name] -= drain * (moment - self.moment) / 3600
        self.set_clock(moment)

    def read(self):
        held = {
            name: f"{min(max(mwh, 0), float(self.stores[name]['e_mwh'])):.7f}"
            for name, mwh in self.held.items()
        }
        return [
            self.deliver("area", "meter.csv", meter_text(iso(self.moment), *self.exchange)),
            self.deliver("area", "charge.csv", charge_text(iso(self.moment), held)),
        ]

    def play(self, period):
        """Schedules the period, and follows it until just before the next gate. Returns areas.csv and the alarms."""
        time.sleep(0.15)
        self.expect("a summary", lambda: self.has_summary("t"))
        cycle = self.gate()
        result = self.expect("the result", lambda: self.results("t").get(cycle))
        setpoints = self.admin.setpoints("t", cycle)
        if result.verdict != records.VERDICT_PASSED or not setpoints.basis.HasField("summary"):
            raise Stuck(f"cycle {cycle} did not pass on a summary: {result.detail}")

        def outputs():
            table = rows_if_any(self.state("area") / "outputs/now.csv")
            return {
                it["id"]: float(it["p_mw"]) for it in table if unix(it["time"]) == self.at(period)
            }

        told = self.last_outputs = self.expect("the outputs", outputs)
        alarms = self.outputs("scheduler", cycle).get("alarms", [])
        desk = rows_if_any(TOP / "scheduler/outputs/areas.csv")
        self.go_to(self.at(period))
        self.deliver("area", "meter.csv", meter_text(iso(self.moment), *self.exchange))
        self.told = {name: told[name] for name in self.stores}
        self.exchange = setpoints.periods[0].p_mw, setpoints.periods[0].q_mvar
        self.go_to(self.at(period + 1) - 420)
        for document in self.read():
            if "@" in document and self.ack("area", document)[0] != 200:
                raise Stuck(f"{document} was refused")
        return desk, alarms
