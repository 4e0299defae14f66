"""A full line keeps room for the swing of an area's Q(U) curves while that area is on fallback, or the schedule has an alarm.

The area has declared that swing as its tolerance, and is then held. With `--control` it stays on its summary.
"""

import numpy as np
from harness import CONTROL, TOP, Stuck, iso, main, rows
from harness.band_room import GRID, IMPEDANCE, NETWORK, RATING_MVA
from harness.formats import meter_text, rows_if_any
from harness.one_area import Site

SETTINGS = """id = "t"
operator = "op"
network = "network.m"
interface_voltage_pu = [1.03, 1.05]
price_per_mwh = 100
forecast_error = { load = 0.02, solar = 0 }
"""
DEVICES = """id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,profile,q_of_u
town,2,load,3,1,,,,,
farm,2,wind,2,,8.5,,,half,0.93:2.6 0.97:0 1.03:0 1.07:-2.6
store,2,battery,0.5,%s,,2,0.5,,
"""


def exchange(busbar, given):
    """`given` is what the farm and the store give, but for the curve's Q."""
    voltage = complex(busbar)
    for _ in range(200):
        curve = np.interp(abs(voltage), [0.93, 0.97, 1.03, 1.07], [2.6, 0, 0, -2.6])
        current = ((3 + 1j - given - 1j * curve) / voltage).conjugate()
        voltage = busbar - IMPEDANCE * current
    return busbar * current.conjugate()


class Farm(Site):
    def __init__(self, free_q=0):
        def prepare(site):
            site.deliver("area", "area.toml", SETTINGS)
            site.deliver("area", "network.m", NETWORK)
            site.deliver("area", "devices.csv", DEVICES % free_q)
            site.deliver("scheduler", "transmission.m", GRID % "12 7")
            site.deliver("scheduler", "units.csv", "generator,response\n1,1\n2,0\n")
            head = 'folder = "input"\nstate = "state"\noutputs = "outputs"\n[clock]\n'
            site.configure("scheduler", head)

        store = dict(id="store", kind="battery", p_mw=0.5, e_mwh=2, soc=0.5)
        super().__init__([store], prepare=prepare)

    def read_meter(self):
        power = exchange(1.04, 1)
        self.deliver(
            "area", "meter.csv", meter_text(iso(round(self.now())), power.real, power.imag)
        )

    def told(self, cycle, period):
        """The setpoint, and each device's row."""
        is_due = lambda it: it["time"] == iso(self.at(period))
        look = lambda: list(filter(is_due, rows_if_any(self.plant.outputs / "now.csv")))
        told = {it["id"]: it for it in self.expect("outputs", look)}
        first = self.admin.setpoints("t", cycle).periods[0]
        return complex(first.p_mw, first.q_mvar), told


def given(told, end=""):
    cell = lambda name, head, unit: float(
        told[name].get(f"{head}{end}_{unit}") or told[name][f"{head}_{unit}"]
    )
    return cell("farm", "p", "mw") + cell("store", "p", "mw") + 1j * cell("store", "q", "mvar")


def check():
    site = Farm()
    site.pass_gate(0)
    site.go_to(0, 1)
    if CONTROL:
        site.wait_for_summary()
    else:
        site.flexgate("admin", "hold", "t", "--note", "works")
    cycle = site.gate(1)
    verdict, alarms = site.verdict(cycle), site.outputs("scheduler", cycle)["alarms"]
    if site.on_summary(cycle) != CONTROL:
        raise Stuck("the area is on the wrong basis")
    setpoint, told = site.told(cycle, 1)
    flows = rows(TOP / "scheduler/outputs/flows.csv")
    flow = next(it for it in flows if it["time"] == iso(site.at(1)))
    scheduled = complex(float(flow["p_mw"]), float(flow["q_mvar"]))
    share = abs(scheduled + exchange(1.05, given(told, "_high")) - setpoint) / RATING_MVA
    line = (
        f"the line is scheduled at {abs(scheduled) / RATING_MVA:.1%}, and carries {share:.1%} at the band's top. "
        f"The result is {verdict}, the schedule's alarms are {alarms}, "
        f"and the area warns: {site.status('area')['warnings'].get('miss')}"
    )
    return share <= 1.001 or bool(alarms), line


main(check)
