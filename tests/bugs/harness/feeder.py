"""An exchange on fixed dates with the one area `a001`, a feeder with a solar plant. The script closes its gates."""

from . import cases
from .formats import PERIOD_S, iso, meter_text, unix
from .registry import Registry
from .waiting import expect

START = "2027-06-01T10:00:00Z"
SETTINGS = """id = "a001"
operator = "op01"
network = "network.m"
interface_voltage_pu = [1.02, 1.02]
forecast_error.load = 0.0
forecast_error.solar = 0.0
"""


class Feeder(Registry):
    COMMAND_S = 100

    def __init__(self, area_config=""):
        super().__init__(["--start", START])
        head = 'folder = "input"\nstate = "state"\noutputs = "outputs"\n'
        self.configure("scheduler", head + self.listeners("scheduler"), "scheduler:one")
        self.deliver("scheduler", "transmission.m", cases.FOUR_BUSES)
        self.deliver("scheduler", "interfaces.csv", "area,bus\na001,3\n")
        self.configure("area", head + self.listeners("area") + area_config, "area:a001")
        times = "".join(f"{iso(unix(START) + PERIOD_S * n)}\n" for n in range(110))
        self.deliver("area", "area.toml", SETTINGS)
        self.deliver("area", "network.m", cases.FEEDER)
        self.deliver("area", "devices.csv", "id,bus,kind,p_mw,q_mvar\npv,2,solar,0.02,0.01\n")
        self.deliver("area", "profiles.csv", "time\n" + times)
        self.flexgate("admin", "apply", "area/input", "--base=0,0", "--out", "application.toml")
        self.flexgate("admin", "enrol", "application.toml", "--operator", "op01")
        self.deliver("area", "meter.csv", meter_text(START, 0, 0))
        self.start("scheduler", "area")
        expect("a summary", lambda: self.saved().get("quality") == "full", 30)

    def saved(self):
        return self.status("area")["saved"] or {}

    def put_reading(self, p_mw):
        """It is dated `START`. Returns the HTTP status and the answer."""
        put = lambda: self.put("area", "meter.csv", meter_text(START, p_mw, 0), 20)
        return expect("the area's API", lambda: (it := put())[0] and it, 20)
