"""An ordinary wind area behind a regulated substation gets no summary at all, though each period is easy.

The band is the one that `import` writes, 0.02 pu, and the taps' step is the standard type's 1.5%.
In the control the band is 0.002 pu wider, which makes every other limit harder to keep.
"""

import subprocess
import warnings

import pandapower as pp
from harness.script import CONTROL, FLEXGATE, TOP, Stuck, main, say

warnings.simplefilter("ignore")
BAND = [1.014, 1.036] if CONTROL else [1.015, 1.035]
WIND = [n / 95 for n in range(96)]
stamp = lambda n: f"2027-06-01T{n // 4:02}:{n % 4 * 15:02}:00Z"


def network():
    net = pp.create_empty_network()
    supply = pp.create_bus(net, 110, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, supply, 1.025)
    busbar, *ends = [pp.create_bus(net, 20, min_vm_pu=0.965, max_vm_pu=1.055) for _ in range(4)]
    pp.create_transformer(net, supply, busbar, "40 MVA 110/20 kV")
    for bus, km in zip(ends, (3, 6, 9)):
        pp.create_line(net, busbar, bus, km, "NA2XS2Y 1x240 RM/25 12/20 kV")
    return net


def judge(net):
    """With the batteries idle and the wind turned off, which every period allows."""
    for bus in 2, 3, 4:
        pp.create_load(net, bus, 2 * 1.05, 0.6 * 1.05)
    worst, lowest = 0, 2
    for supply in range(950, 1051, 5):
        net.ext_grid.vm_pu = supply / 1000
        for tap in range(-9, 10):
            net.trafo.tap_pos = tap
            pp.runpp(net, numba=False)
            if BAND[0] <= net.res_bus.vm_pu[1] <= BAND[1]:
                break
        else:
            raise Stuck(f"no tap keeps the band at a supply of {supply / 1000}")
        worst = max(worst, net.res_line.loading_percent.max(), net.res_trafo.loading_percent.max())
        lowest = min(lowest, net.res_bus.vm_pu[1:].min())
    return f"pandapower finds a tap for every supply, at most {worst:.0f}% loading and at least {lowest:.3f} pu"


def check():
    area, net = TOP / "area", network()
    area.mkdir()
    pp.to_json(net, str(area / "network.json"))
    (area / "area.toml").write_text(
        f'id = "a"\noperator = "o"\nnetwork = "network.json"\ninterface_voltage_pu = {BAND}\n'
        "supply_voltage_pu = [0.95, 1.05]\nregulated_substation = true\nforecast_error = { load = 0.05, solar = 0.1 }\n"
    )
    devices = (
        "l{0},{0},load,2,0.6,,,,\nw{0},{0},wind,10,3.3,10,,,wind\nb{0},{0},battery,2,2,2,4,0.5,\n"
    )
    (area / "devices.csv").write_text(
        "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,profile\n"
        + "".join(map(devices.format, (2, 3, 4)))
    )
    (area / "profiles.csv").write_text(
        "time,wind\n" + "".join(f"{stamp(n)},{it:.4f}\n" for n, it in enumerate(WIND))
    )
    say(physics := judge(net))
    done = subprocess.run(
        [FLEXGATE, "summarize", area, "--out", TOP / "summary"], capture_output=True, text=True
    )
    said = (done.stdout + done.stderr).replace(str(TOP), ".").strip().splitlines()[-1]
    if done.returncode and "period" not in said:
        raise Stuck(said)
    return done.returncode == 0, f"{said}. With the wind off and the batteries idle, {physics}"


main(check)
