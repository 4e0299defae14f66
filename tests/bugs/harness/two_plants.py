"""A running area on fixed dates, with a solar park behind a weak line and roofs at the town. Its sun may be 30% off."""

import math

import numpy as np

from harness import TOP, Stuck, cases
from harness.formats import charge_text, meter_text, rows
from harness.model import Model
from harness.networks import stamp, write_area
from harness.registry import Registry

SOLAR_ERROR, LOAD_ERROR = 0.3, 0.03


def description(band):
    t = range(120)
    return dict(
        base=10.0,
        periods=120,
        settings={
            "interface_voltage_pu": band,
            "forecast_error.load": LOAD_ERROR,
            "forecast_error.solar": SOLAR_ERROR,
        },
        buses=[[0.0, 0.0, 0.95, 1.05]] * 4,
        branches=[
            [1, 2, 0.0255, 0.05, 0.0, 0.0, 0.0, 0.0],
            [2, 3, 0.371, 0.742, 0.0, 2.0, 0.0, 0.0],
            [2, 4, 0.0566, 0.1, 0.0, 0.0, 0.0, 0.0],
        ],
        devices=[
            dict(id="town", bus=2, kind="load", p_mw=1.65, q_mvar=0.5, profile="demand"),
            dict(id="park", bus=3, kind="solar", p_mw=4.0, q_mvar=1.3, profile="east"),
            dict(id="roofs", bus=2, kind="solar", p_mw=3.8, q_mvar=0.475, profile="west"),
            dict(id="store", bus=4, kind="battery", p_mw=0.39, q_mvar=0.3, e_mwh=4.0, soc=0.5),
        ],
        profiles=dict(
            demand=[0.45 + 0.002 * n for n in t],
            east=[0.8 + 0.1 * math.sin(n) for n in t],
            west=[0.58 + 0.1 * math.sin(n / 1.7) for n in t],
        ),
    )


class TwoPlants(Registry):
    def __init__(self, area):
        super().__init__(["--start", stamp(0)], replicas=1)
        self.model = Model(area)
        head = 'folder = "input"\nstate = "state"\noutputs = "outputs"\nthreads = 1\n'
        self.configure("scheduler", head, "scheduler:one")
        self.deliver("scheduler", "transmission.m", cases.THREE_BUSES)
        self.deliver("scheduler", "interfaces.csv", "area,bus\na,3\n")
        self.configure("area", head, "area:a")
        write_area(area, TOP / "area/input")
        self.flexgate("admin", "apply", "area/input", "--base=0,0", "--out", "a.toml")
        self.flexgate("admin", "enrol", "a.toml", "--operator", "o")
        self.read(0)
        self.start("scheduler", "area")

    def read(self, period):
        self.deliver("area", "meter.csv", meter_text(stamp(period), 0, 0))
        return self.deliver("area", "charge.csv", charge_text(stamp(period), {"store": 2.0}))

    def pass_gate(self, period, bounds):
        """With an order of these least and most MW for the cycle's first period. Returns the cycle."""
        self.ack("area", self.read(period))
        order = f"area,from,until,min_mw,max_mw\na,{stamp(period)},{stamp(period + 1)},{bounds}\n"
        self.ack("scheduler", self.deliver("scheduler", "orders.csv", order))
        self.expect("a summary", lambda: self.has_summary("a"))
        cycle = self.gate()
        if not (self.outputs("area", cycle) or {}).get("schedule_id"):
            raise Stuck(f"cycle {cycle} has no scheduled outputs")
        return cycle

    def told(self):
        """The outputs of `now.csv` at the middle of the band."""
        own = {it["id"]: it for it in rows(self.folder("area") / "outputs/now.csv")}
        power = lambda row, end: complex(float(row[f"p{end}_mw"]), float(row[f"q{end}_mvar"]))
        ends = lambda row: ("_low", "_high") if "p_low_mw" in row else ("",)
        each = (own[it["id"]] for it in self.model.dev)
        return np.array([np.mean([power(row, end) for end in ends(row)]) for row in each])

    def exchange(self, period, outputs, sun):
        """At the middle of the band, if the plants have this share of their forecast."""
        model = self.model
        most = np.where(model.weather, sun * model.pmax[period], np.inf)
        given = np.minimum(outputs.real, most) + 1j * outputs.imag
        return model.flow((model.fixed[period] + given @ model.C)[None], np.mean(model.band))[2][0]
