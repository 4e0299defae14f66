"""A capacitor behind a regulator is given as a constant-impedance load, whose Q is a ConstControl series.

Such a load widens the regulator's steps, so it must be allowed for or refused. The check reads only the sign of `q_mvar`, which
`import` moves into the profile. The taps then hunt past a voltage limit. The control has no series, and is refused.
"""

import numpy as np
import pandas as pd
from harness.replay import Refused, apply, battery, dispatch, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import ConstControl, DiscreteTapControl
from pandapower.timeseries import DFData

LEAST, MOST = 0.97, 1.03


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_bus(net, 20.0, min_vm_pu=LEAST, max_vm_pu=MOST)
    pp.create_ext_grid(net, 0)
    pp.create_line_from_parameters(net, 0, 1, 20, 0.3, 0.38, 10, 0.4)
    taps = dict(
        tap_side="lv", tap_neutral=0, tap_min=-4, tap_max=4, tap_step_percent=2.5, tap_pos=0
    )
    pp.create_transformer_from_parameters(
        net, 1, 2, 10, 20, 20, 0.5, 8, 5, 0.1, tap_changer_type="Ratio", **taps
    )
    control = DiscreteTapControl(net, 0, 0.9859, 1.0141)
    pp.create_line_from_parameters(net, 2, 3, 10, 0.8, 0.4, 0, 0.4)
    pp.create_load(net, 1, 1.0, 4.0)
    battery(net, 3, 1, 0.5)
    load = pp.create_load(net, 2, 0, -4, const_z_p_percent=100, const_z_q_percent=100)
    if not CONTROL:
        ConstControl(net, "load", "q_mvar", load, "q", DFData(pd.DataFrame({"q": [-4.0]})))
    try:
        summary = imported(net, 1, "--band", 0.985, 1.015)
    except Refused as refusal:
        if "gives more" not in str(refusal):
            raise Stuck(str(refusal))
        return True, f"it is refused: {refusal}"
    highest, series = 0, summary.series(summary.extreme(np.array([-2 - 1j])))
    for voltage in np.linspace(0.985, 1.015, 61):
        net.ext_grid.vm_pu = voltage
        apply(net, dispatch(series, voltage)[0])
        flow(net)
        control.initialize_control(net)
        seen = {}  # It runs until it rests, or goes round.
        while net.trafo.tap_pos[0] not in seen:
            seen[net.trafo.tap_pos[0]] = net.res_bus.vm_pu[3]
            if not control.is_converged(net):
                control.control_step(net)
                flow(net)
        highest = max(highest, *list(seen.values())[list(seen).index(net.trafo.tap_pos[0]) :])
    return (
        highest < MOST + 1e-4,
        f"at a certified setpoint the taps take a bus up to {highest:.4f} pu, against {MOST}",
    )


main(check)
