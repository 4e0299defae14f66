"""The rows of an area that declares its curves' swing make the setpoint's P at the middle of the band.

Only Q swings, and the wind farm can make any P that is asked. With `--control` the battery has free Q.
"""

import numpy as np
from harness import CONTROL, iso, main
from harness.band_room import GRID, NETWORK
from harness.formats import meter_text, rows_if_any
from harness.one_area import Site

IMPEDANCE = 0.001 + 0.001j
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
            site.deliver("area", "network.m", NETWORK.replace("0.0002 0.0004", "0.001 0.001"))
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
    site, worst = Farm(free_q=1.5 * CONTROL), (-1, "")
    for period in range(3):
        setpoint, told = site.told(site.pass_gate(period), period)
        made = exchange(1.04, given(told))
        line = (
            f"the setpoint is {setpoint:.3f}, the plan {exchange(1.04, 1):.3f}, and the rows make {made:.3f}. "
            f"The farm is told to give {float(told['farm']['p_mw']):.3f} of its 1 MW. "
            f"Warnings: {list(site.status('area')['warnings'])}"
        )
        worst = max(worst, (abs((made - setpoint).real), line))
        site.go_to(period, 1)
        site.read_charge()
    return worst[0] < 0.03, worst[1]


main(check)
