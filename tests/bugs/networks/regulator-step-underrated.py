"""A regulator's dead band is barely a step wide, on a weak feeder whose losses fall as the taps rise.

That widens each step, so the taps hunt, and must still keep the held bus's limits. The control has a light load.
"""

import numpy as np
from harness.replay import Refused, apply, battery, dispatch, imported, pp
from harness.script import CONTROL, main
from pandapower.control import DiscreteTapControl

BAND, ROOM = (1.0237, 1.05), 0.0002


def flow(net):
    """A flat start fails across so stiff a transformer."""
    start = [1, 20 / net.trafo.vn_lv_kv[0], 1, 1]
    pp.runpp(net, numba=False, init_vm_pu=start, init_va_degree=[0] * 4, max_iteration=100)


def check():
    least, most = BAND[0] - ROOM, BAND[1] + ROOM
    net = pp.create_empty_network()
    pp.create_buses(net, 4, 20.0, min_vm_pu=0.8, max_vm_pu=1.1)
    net.bus.loc[2, ["min_vm_pu", "max_vm_pu"]] = least, most
    pp.create_ext_grid(net, 0)
    pp.create_line_from_parameters(net, 0, 1, 15, 0.5, 0.38, 0, 0.6)
    taps = dict(tap_side="lv", tap_neutral=0, tap_min=0, tap_max=6, tap_step_percent=2.5, tap_pos=0)
    pp.create_transformer_from_parameters(
        net, 1, 2, 20, 20, 20.8 if CONTROL else 22.7, 0.2, 1, 0, 0, tap_changer_type="Ratio", **taps
    )
    control = DiscreteTapControl(net, 0, *BAND)
    pp.create_line_from_parameters(net, 2, 3, 20, 0.5, 0.38, 0, 0.6)
    pp.create_load(net, 3, 0.5 if CONTROL else 4.1)
    pp.create_load(net, 1, 0.01)
    battery(net, 3, 0.3, 0.3)
    try:
        summary = imported(net, 1, "--band", 0.99, 1.01)
    except Refused as refusal:
        return not CONTROL, f"it is refused: {refusal}"
    beyond, series = 0, summary.series(summary.extreme(np.array([1 + 0j])))
    for voltage in np.linspace(0.99, 1.01, 161):
        net.ext_grid.vm_pu = voltage
        apply(net, dispatch(series, voltage)[0])
        flow(net)
        control.initialize_control(net)
        seen = {}  # It runs until it rests, or goes round.
        while net.trafo.tap_pos[0] not in seen:
            seen[net.trafo.tap_pos[0]] = net.res_bus.vm_pu[2]
            if not control.is_converged(net):
                control.control_step(net)
                flow(net)
        held = list(seen.values())[list(seen).index(net.trafo.tap_pos[0]) :]
        beyond = max(beyond, max(held) - most, least - min(held))
    return (
        beyond < 1e-5,
        f"at a certified setpoint the taps take the held bus {beyond:.4f} pu past its limits",
    )


main(check)
