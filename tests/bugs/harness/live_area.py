"""An exchange on fixed dates with the one area `a001`, whose network is pandapower's."""

import copy
import time

import pandapower as pp

from harness import PERIOD_S, Stuck, cases, expect, iso, rows, unix
from harness.formats import meter_text
from harness.registry import Registry

START = "2027-06-01T10:00:00Z"
SETTINGS = """id = "a001"
operator = "op01"
network = "network.json"
interface_voltage_pu = [1.0, 1.0]
forecast_error.load = 0.0
forecast_error.solar = 0.0
"""


class LiveArea(Registry):
    def __init__(self, net, devices, settings=""):
        super().__init__(["--start", START], replicas=1)
        head = 'folder = "input"\nstate = "state"\noutputs = "outputs"\n'
        self.configure("scheduler", head, "scheduler:one")
        self.deliver("scheduler", "transmission.m", cases.FOUR_BUSES)
        self.deliver("scheduler", "interfaces.csv", "area,bus\na001,3\n")
        self.configure("area", head + self.listeners("area"), "area:a001")
        self.deliver("area", "area.toml", SETTINGS + settings)
        self.deliver("area", "network.json", pp.to_json(net))
        self.deliver("area", "devices.csv", devices)
        self.deliver(
            "area",
            "profiles.csv",
            "time\n" + "".join(f"{iso(unix(START) + PERIOD_S * n)}\n" for n in range(110)),
        )
        self.flexgate("admin", "apply", "area/input", "--base=0,0", "--out", "application.toml")
        self.flexgate("admin", "enrol", "application.toml", "--operator", "op01")
        self.deliver("area", "meter.csv", meter_text(START, 0, 0))
        self.start("scheduler", "area")
        expect("a summary", lambda: self.has_summary("a001"), 30)

    def send_file(self, name, text):
        return expect(
            "the area's API", lambda: (it := self.put("area", name, text, 20))[0] and it, 20
        )

    def refusal(self, name, text):
        """Delivers a file. Returns why the area refused it or has no summary with it, or else None."""
        status, words = self.send_file(name, text)
        if status not in (200, 422):
            raise Stuck(f"{name} got {status}: {words}")
        time.sleep(3)
        return words if status == 422 else self.status("area")["uncertified"]

    def orders(self):
        """Passes a gate, and returns each device's MW and Mvar in `now.csv`."""
        expect("a summary", lambda: self.has_summary("a001"), 30)
        if not self.outputs("area", self.gate()):
            raise Stuck("the area wrote no outputs")
        return {
            it["id"]: (float(it["p_mw"]), float(it["q_mvar"]))
            for it in rows(self.folder("area") / "outputs/now.csv")
        }


def follow(net, bus, output, **options):
    """pandapower's power flow, with a plant that gives `output` at `bus`."""
    net = copy.deepcopy(net)
    pp.create_sgen(net, bus, *output)
    pp.runpp(net, numba=False, **options)
    return net
