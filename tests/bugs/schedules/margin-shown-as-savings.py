"""`cost_on_plan` less `cost` is the savings. Entering a margin is no violation, and costs nothing.

An area of 20 MW with a tolerance is fed over two lines in series, and over a double circuit whose trips are listed.
Its plan can be secured, it can move by 0.02 MW, and power costs up to 30 a MWh, so a day can save 15 at most.
With --control the load is of constant power, so the area has no tolerance.
"""

from harness import CONTROL, main
from harness.grids import branch, bus, case, generator
from harness.one_area import SETTINGS, Site

RATING = 10.2
REGULATOR = (
    "regulators = [{ branch = 2, voltage_pu = [0.98, 1.02], ratio = [0.9, 1.1], step = 0.00625 }]\n"
)
NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 10 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 2 0.00001 0.00002 0 40 0 0 0 0 1 -360 360; 2 3 0.00005 0.001 0 30 0 0 1 0 1 -360 360];
"""


def prepare(x):
    buses = [bus(1, kind=3), bus(2), bus(3), bus(4, kind=2)]
    ends = [(1, 3), (3, 2), (4, 2), (4, 2)]
    lines = [branch(*it, 0.02, RATING) for it in ends]
    units = [generator(1, 200, 100), generator(4, 200, 100)]
    x.deliver("scheduler", "transmission.m", case(buses, units, lines, [20, 30]))
    trips = "contingency,element,row\none,branch,3\nother,branch,4\n"
    x.deliver("scheduler", "contingencies.csv", trips)
    config = x.folder("scheduler") / "config.toml"
    config.write_text('outputs = "outputs"\n' + config.read_text())
    x.deliver("area", "area.toml", REGULATOR + SETTINGS)
    x.deliver("area", "network.m", NETWORK)
    devices = f"town,3,load,20,0,{int(not CONTROL)}\npv,2,solar,0.02,0.01,\n"
    x.deliver("area", "devices.csv", "id,bus,kind,p_mw,q_mvar,const_z_p\n" + devices)


def check():
    x = Site([], prepare=prepare)
    costs = x.outputs("scheduler", x.pass_gate(0))["costs"]
    saved = costs["cost_on_plan"] - costs["cost"]
    return saved < 15, f"it costs {costs['cost']:.0f}, and claims to save {saved:.0f}"


main(check)
