"""A ring has constant-impedance loads. Their ConstControl series are in W and var, with a `scale_factor` of 1e-6.

The model hangs each such load from a stub, which it sizes by `p_mw` and `q_mvar` alone, whatever the profile holds.
So the stub gets a real impedance, and the load follows the wrong voltage. The control has the same series in MW.
"""

import pandas as pd
from harness.replay import apply, battery, corners, dispatch, flow, imported, pp
from harness.script import CONTROL, main
from pandapower.control import ConstControl
from pandapower.timeseries import DFData

UNIT = 1.0 if CONTROL else 1e-6


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 4, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.06)
    for ends, rating in [((0, 1), 0.25), ((1, 2), 0.4), ((2, 3), 0.4), ((3, 1), 0.4)]:
        pp.create_line_from_parameters(net, *ends, 1, 0.16, 0.12, 270, rating)
    pp.create_load(net, 2, 5, 2.5, const_z_p_percent=100, const_z_q_percent=100)
    series = DFData(pd.DataFrame({"p_mw": [5 / UNIT], "q_mvar": [2.5 / UNIT]}))
    for column in ("p_mw", "q_mvar"):
        ConstControl(net, "load", column, 0, column, series, scale_factor=UNIT).time_step(net, 0)
    battery(net, 3, 4, 4)
    summary = imported(net, 1)
    loadings, miss = [], 0
    for setpoints in corners(summary, 12):
        for voltage in summary.json["interface_voltage_pu"]:
            net.ext_grid.vm_pu = voltage
            apply(net, dispatch(setpoints, voltage)[0])
            flow(net)
            made = complex(*net.res_ext_grid.loc[0, ["p_mw", "q_mvar"]])
            miss = max(miss, abs(made - setpoints[0]) - summary.tolerance[0])
            loadings.append(net.res_line.loading_percent.max())
    over = sum(it > 100.05 for it in loadings)
    return not over and miss < 0.002, (
        f"{over} of {len(loadings)} certified dispatches overload a line: up to {max(loadings):.2f}%. "
        f"The exchange is missed by up to {miss:.4f} MVA"
    )


main(check)
