"""A flexible solar plant of 4 MW and 4 MVA has IEEE 1547's Q(U) curve, and stands in the curve's dead band.

It gives 4 MW and no Q, which keeps every limit. That exchange must be `plan`, and lie within `outer`.
The control has no curve, which gives the very same power flow.
"""

import numpy as np
from harness.replay import battery, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, CharacteristicControl


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.0)
    pp.create_line_from_parameters(net, 0, 1, 2, 0.16, 0.12, 270, 0.36)
    pp.create_load(net, 1, 1.0, 0.2)
    pp.create_sgen(net, 1, 4.0, sn_mva=4.0, type="PV", controllable=True, min_p_mw=0, max_p_mw=4.0)
    battery(net, 1, 0.05, 0.3)
    if not CONTROL:
        curve = Characteristic(net, [0.92, 0.98, 1.02, 1.08], [1.76, 0.0, 0.0, -1.76])
        CharacteristicControl(
            net, "sgen", "q_mvar", 0, "res_bus", "vm_pu", 1, curve.index, tol=1e-6
        )
    summary = imported(net, 1)
    period, (low, high) = summary.periods[0], summary.json["interface_voltage_pu"]
    outer, beyond = np.array(period["outer"], float), []
    for voltage in (low, high, (low + high) / 2):
        net.ext_grid.vm_pu = voltage
        pp.control.run_control(net, numba=False)
        flow(net)
        given = np.hypot(*net.res_sgen.loc[0, ["p_mw", "q_mvar"]])
        if (
            given > 4 + 1e-9
            or net.res_line.loading_percent.max() > 100
            or net.res_bus.vm_pu.max() > 1.1
        ):
            raise Stuck("the plan itself breaks a limit")
        made = net.res_ext_grid.loc[0, ["p_mw", "q_mvar"]].to_numpy(float)
        beyond.append(((outer[:, :2] @ made - outer[:, 2]) / np.hypot(*outer[:, :2].T)).max())
    off = np.hypot(*(made - period["plan"]))
    return min(beyond) < 0.002 and off < 0.002, (
        f"on plan the area exchanges {made[0]:.3f} MW and keeps every limit, across the band. That is "
        f"{max(0, min(beyond)):.3f} MVA outside outer, and the summary's plan is {period['plan'][0]:.3f} MW"
    )


main(check)
