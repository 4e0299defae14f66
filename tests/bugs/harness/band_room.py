"""A live area behind a transmission line that the schedule fills. Its forecast is exact, and its devices obey."""

from harness import TOP, iso, rows, rows_in
from harness.formats import meter_text, rows_if_any
from harness.one_area import Site
from harness.script import Stuck, say

RATING_MVA, IMPEDANCE = 12, complex(0.0002, 0.0004)
# The dear plant beside the area gives no Q, and takes no share of a miss.
GRID = f"""mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 %s 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1 100 1 200 0; 2 0 0 0 0 1 100 1 50 0];
mpc.branch = [1 2 0.0001 0.001 0 {RATING_MVA} 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 40 0; 2 0 0 2 90 0];
"""
NETWORK = f"""mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 99 -99 1 1 1 99 -99];
mpc.branch = [1 2 {IMPEDANCE.real} {IMPEDANCE.imag} 0 20 0 0 0 0 1 -360 360];
"""
SETTINGS = """id = "t"
operator = "op"
network = "network.m"
interface_voltage_pu = [%s, %s]
price_per_mwh = 100
price_per_mvarh = 100
forecast_error = { load = %s, solar = 0.1 }
"""


def loading(devices, drawn, band, load_error, other_load, at_top):
    """Returns whether the line keeps its rating or has an alarm, and a line that says why.

    `drawn(voltage)` is what the area's bus draws but for its battery `store`.
    """

    def prepare(site):
        site.deliver("area", "area.toml", SETTINGS % (*band, load_error))
        site.deliver("area", "network.m", NETWORK)
        site.deliver("area", "devices.csv", devices)
        site.deliver("scheduler", "transmission.m", GRID % other_load)
        site.deliver("scheduler", "units.csv", "generator,response\n1,1\n2,0\n")
        site.configure(
            "scheduler", 'folder = "input"\nstate = "state"\noutputs = "outputs"\n[clock]\n'
        )

    class Metered(Site):
        def read_meter(self):
            power = drawn(sum(band) / 2)
            self.deliver(
                "area", "meter.csv", meter_text(iso(round(self.now())), power.real, power.imag)
            )

    mwh = float(next(it for it in rows_in(devices) if it["id"] == "store")["e_mwh"])
    site = Metered([dict(id="store", kind="battery", p_mw=2, e_mwh=mwh, soc=0.5)], prepare=prepare)
    cycle = site.pass_gate(0)
    alarms = site.outputs("scheduler", cycle)["alarms"]
    told = site.expect("outputs", lambda: rows_if_any(site.plant.outputs / "now.csv"))
    store = next(it for it in told if it["id"] == "store")
    first = site.admin.setpoints("t", cycle).periods[0]
    setpoint = complex(first.p_mw, first.q_mvar)

    def exchange(busbar, end):
        names = [f"p{end}_mw", f"q{end}_mvar"] if store.get(f"p{end}_mw") else ["p_mw", "q_mvar"]
        given, voltage = complex(*(float(store[it]) for it in names)), complex(busbar)
        for _ in range(200):
            current = ((drawn(abs(voltage)) - given) / voltage).conjugate()
            voltage = busbar - IMPEDANCE * current
        return busbar * current.conjugate()

    middle, top = exchange(sum(band) / 2, ""), exchange(band[1], "_high")
    if abs(middle - setpoint) > 0.005 and not store.get("p_high_mw"):
        raise Stuck(f"the outputs make {middle:.3f} at the middle, and not {setpoint:.3f}")
    flow = next(
        it for it in rows(TOP / "scheduler/outputs/flows.csv") if it["time"] == iso(site.at(0))
    )
    scheduled = complex(float(flow["p_mw"]), float(flow["q_mvar"]))
    share = abs(scheduled + (top if at_top else middle) - setpoint) / RATING_MVA
    say("columns:", *store, "\nwarnings:", site.status("area")["warnings"], "\nalarms:", alarms)
    line = (
        f"the setpoint is {setpoint:.3f}, and the band's top makes {top:.3f}. "
        f"The line is scheduled at {abs(scheduled) / RATING_MVA:.1%}, and carries {share:.1%}"
    )
    return share <= 1.001 or bool(alarms), line
