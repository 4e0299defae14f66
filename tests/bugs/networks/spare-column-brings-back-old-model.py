"""docs/networks.md: files that an earlier release accepted stay in force, and a new file may add no fault.

0.4.0 runs an area whose devices.csv has a harmless spare column, `cos_phi`, for a load of 1 kW.
After the upgrade, a new network gives its listed regulator line-drop compensation. pandapower replays the outputs.
With `--control` the column is `remark`.
"""

import signal

from harness import CONTROL, FLEXGATE, main, processes, say
from harness.last_release import last_release
from harness.live_area import LiveArea, follow
from harness.replay import pp
from pandapower.control import Characteristic, DiscreteTapControl, VmSetTapControl

HEADER = "id,bus,kind,p_mw,q_mvar,s_mva,e_mwh,soc,efficiency,profile,limit_profile"
DEVICES = f"{HEADER},{'remark' if CONTROL else 'cos_phi'}\npv,3,solar,7,0,,,,,,,\n"
DEVICES += "mill,1,wind,0.2,0.2,,,,,,,\nhut,1,load,0.001,0,,,,,,,0.95\n"


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 5, 20.0, min_vm_pu=0.95, max_vm_pu=1.05)
    pp.create_ext_grid(net, 0)
    for a, b, km in (0, 1, 3), (2, 3, 12), (2, 4, 1):
        pp.create_line_from_parameters(net, a, b, km, 0.3, 0.38, 10, 0.4)
    taps = dict(tap_side="hv", tap_neutral=0, tap_min=-16, tap_max=16, tap_pos=0)
    taps |= dict(tap_step_percent=0.625, tap_changer_type="Ratio")
    pp.create_transformer_from_parameters(net, 1, 2, 12, 20, 20, 0.2, 1, 5, 0.1, **taps)
    pp.create_load(net, 4, 9.0, 1.0)
    control = DiscreteTapControl.from_tap_step_percent(net, 0, 1.0)
    band = [float(control.vm_lower_pu), float(control.vm_upper_pu)]
    listed = f'regulators = [{{ branch = "trafo:0", voltage_pu = {band} }}]\n'
    processes.FLEXGATE = last_release()
    x = LiveArea(net, DEVICES, f"regulated_substation = false\n{listed}")

    processes.FLEXGATE = FLEXGATE
    for who in 1, "scheduler", "area":
        x.stop(who, how=signal.SIGTERM)
        x.start(who)
    x.expect("the upgraded area", lambda: x.view("a001").status.incarnation == 2)
    VmSetTapControl(net, control.index, Characteristic(net, [0, 4], [1.0, 1.03]).index)
    if refusal := x.refusal("network.json", pp.to_json(net)):
        return True, f"it is refused: {refusal}"
    orders = x.orders()
    pp.create_sgen(net, 1, *orders["mill"])
    highest = follow(net, 3, orders["pv"], run_control=True).res_bus.vm_pu.max()
    say(x.results("a001"), x.health("area"), x.status("area")["warnings"])
    return highest < 1.0501, f"the plant is told {orders['pv']}: {highest:.4f} pu against 1.05"


main(check)
