"""`Capped`'s grid and hand-played areas, and beside them one real area `t`, with a factory of 1 MW and a stated error of 5%."""

import time

from harness import PERIOD_S, calls, cases, iso, unix
from harness.capped import Capped
from harness.formats import meter_text
from harness.one_area import SETTINGS


class Beside(Capped):
    def __init__(self, **options):
        super().__init__(**options)
        self.configure("area", 'folder = "input"\nstate = "state"\nthreads = 1\n', "area:t")
        self.deliver(
            "area",
            "area.toml",
            SETTINGS.replace("load = 0", "load = 0.05").replace("0.99, 1.01", "1.03, 1.04"),
        )
        self.deliver("area", "network.m", cases.ONE_LINE)
        self.deliver(
            "area", "devices.csv", "id,bus,kind,p_mw,q_mvar,profile\nfactory,2,load,1,0,factory\n"
        )
        self.forecast(1)
        self.flexgate("admin", "apply", "area/input", "--base", "1,0", "--out", "t.toml")
        self.flexgate("admin", "enrol", "t.toml", "--operator", "op")
        areas = [it.area for it in self.hands] + ["t"]
        self.ack(
            "scheduler-1",
            self.deliver(
                "scheduler-1", "interfaces.csv", "area,bus\n" + "".join(f"{it},2\n" for it in areas)
            ),
        )
        self.deliver("area", "meter.csv", meter_text(iso(round(time.time(), 3)), 1, 0))
        self.start("area")
        self.expect("the area's summary", lambda: self.has_summary("t"))

    def forecast(self, share):
        first = unix(self.cycle().start)
        return self.deliver(
            "area",
            "profiles.csv",
            "time,factory\n"
            + "".join(f"{iso(first + n * PERIOD_S)},{share}\n" for n in range(-4, 40)),
        )

    def read_meter(self):
        at = round(time.time(), 3)
        self.deliver("area", "meter.csv", meter_text(iso(at), 1, 0))
        self.expect("the reading", lambda: abs(unix(self.view("t").status.metered_at) - at) < 2e-3)

    def gate_after(self, share):
        """Delivers a forecast and a true reading. Returns the forecast's answer, the cycle, and how it ended, if it has."""
        answer = self.ack("area", self.forecast(share))
        time.sleep(2)
        self.read_meter()
        for hand in self.hands:
            self.submit(hand)
        return answer, *self.try_gate(15)

    def drift(self, cycle):
        return self.ask("ReadFrozen", calls.ReadFrozenRequest(cycle=cycle)).areas["t"].drift_mva
