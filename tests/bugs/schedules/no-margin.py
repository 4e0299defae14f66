"""`rateA` limits a branch, while every forecast is exact and every area does as it is told.

An area's load of constant impedance is behind a regulator, with a dead band of 0.98 to 1.02 pu. Its supply is a line of 8 MVA,
beside a dear generator. The schedule fills that line. The regulator then rests on a tap that is inside its dead band.
With `--control` the load is of constant power.
"""

import pandapower as pp
from harness import CONTROL, main, say
from harness.grids import branch, bus, case, generator
from harness.one_area import SETTINGS, Site

RATING, LOAD_MW, IMPEDANCE, STEP = 8, 20, complex(0.00005, 0.001), 0.00625
REGULATOR = f"regulators = [{{ branch = 2, voltage_pu = [0.98, 1.02], ratio = [0.9, 1.1], step = {STEP} }}]\n"
NETWORK = f"""function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 10 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 2 0.00001 0.00002 0 40 0 0 0 0 1 -360 360; 2 3 {IMPEDANCE.real} {IMPEDANCE.imag} 0 30 0 0 1 0 1 -360 360];
"""


def prepare(x):
    buses, units = [bus(1, kind=3), bus(2, kind=2)], [generator(1, 200, 100), generator(2, 30, 20)]
    x.deliver(
        "scheduler", "transmission.m", case(buses, units, [branch(1, 2, 0.02, RATING)], [20, 80])
    )
    config = x.folder("scheduler") / "config.toml"
    config.write_text('outputs = "outputs"\n' + config.read_text())
    x.deliver("area", "area.toml", REGULATOR + SETTINGS)
    x.deliver("area", "network.m", NETWORK)
    devices = f"id,bus,kind,p_mw,q_mvar,const_z_p\ntown,3,load,{LOAD_MW},0,{int(not CONTROL)}\npv,2,solar,2,1,\n"
    x.deliver("area", "devices.csv", devices)


def exchanges(given):
    """At the middle of the band, on each tap at which the regulator can rest."""
    for tap in range(-16, 17):
        ratio, near, far = 1 + STEP * tap, 1 + 0j, 1 + 0j
        for _ in range(50):
            current = (LOAD_MW * (1 if CONTROL else abs(far) ** 2) / far).conjugate()
            total = current / ratio - (given / near).conjugate()
            near = 1 - complex(0.00001, 0.00002) * total
            far = near / ratio - IMPEDANCE * current
        if 0.98 <= abs(far) <= 1.02:
            yield total.conjugate()


def loading(files, exchange):
    net = pp.create_empty_network(sn_mva=100)
    ends, volts = (
        [pp.create_bus(net, 220) for _ in "ab"],
        [it["voltage_pu"][0] for it in files["buses"]],
    )
    pp.create_ext_grid(net, ends[0], volts[0])
    pp.create_gen(net, ends[1], files["generators"][1]["p_mw"][0], volts[1])
    pp.create_load(net, ends[1], exchange.real, exchange.imag)
    pp.create_impedance(net, *ends, 0.002, 0.02, 100)
    pp.runpp(net, numba=False)
    return abs(complex(net.res_impedance.p_from_mw[0], net.res_impedance.q_from_mvar[0])) / RATING


def check():
    x = Site([], prepare=prepare)
    cycle = x.pass_gate(0)
    files, told = x.outputs("scheduler", cycle), x.admin.setpoints("t", cycle).periods[0]
    told, made = complex(told.p_mw, told.q_mvar), list(exchanges(x.orders(0)["pv"]))
    say(f"the setpoint is {told:.3f}, with the line at {loading(files, told):.1%}")
    loadings = [loading(files, it) for it in made]
    say("by tap:", *(f"{it.real:.2f} MW, {share:.1%};" for it, share in zip(made, loadings)))
    return (
        max(loadings) < 1.002,
        f"the area passed and obeys, and the line is at up to {max(loadings):.1%}; the schedule's alarms: {files['alarms']}",
    )


main(check)
