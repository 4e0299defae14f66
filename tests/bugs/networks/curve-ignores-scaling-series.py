"""A fixed plant has a Q(P) controller, and its sun is a ConstControl series of `scaling`.

pandapower multiplies the curve's Q by each step's scaling. `import` keeps the saved scaling for the curve.
The control gives the same P as a series of `p_mw`. `--q-of-u` and `--p-of-u` try the other two curves.
"""

import sys

import numpy as np
import pandas as pd
from harness.replay import Refused, apply, battery, corners, dispatch, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, CharacteristicControl, ConstControl
from pandapower.timeseries import DFData

SUN = [0.4, 0.6]


def network():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20.0, min_vm_pu=0.94, max_vm_pu=1.06)
    pp.create_ext_grid(net, 0, 1.02)
    for bus in (0, 1):
        pp.create_line_from_parameters(net, bus, bus + 1, 6, 0.3, 0.38, 10, 0.4)
    pp.create_load(net, 1, 0.5, 0.1)
    pp.create_sgen(net, 2, 4.0, type="PV")
    battery(net, 2, 6, 0.5)
    if "--p-of-u" in sys.argv:
        net.sgen.p_mw = 4.0 if CONTROL else 2.0  # Where the controller last left it.
        curve = Characteristic(net, [1.06, 1.1], [4.0, 0.0])
        law = ("p_mw", 0, "res_bus", "vm_pu", 2)
    elif "--q-of-u" not in sys.argv:
        curve = Characteristic(net, [0.0, 4.0], [0.0, -1.76])
        law = ("q_mvar", 0, "res_sgen", "p_mw", 0)
    else:
        curve = Characteristic(net, [0.92, 0.98, 1.02, 1.08], [1.76, 0.0, 0.0, -1.76])
        law = ("q_mvar", 0, "res_bus", "vm_pu", 2)
    CharacteristicControl(net, "sgen", *law, curve.index, tol=1e-6)
    column, size = ("p_mw", 4.0) if CONTROL and "--p-of-u" not in sys.argv else ("scaling", 1.0)
    sun = DFData(pd.DataFrame({"sun": size * np.array(SUN)}))
    return net, ConstControl(net, "sgen", column, 0, "sun", sun)


def check():
    net, sun = network()
    try:
        summary = imported(net, len(SUN))
    except Refused as refusal:
        if CONTROL or "scaling" not in str(refusal):
            raise Stuck(str(refusal))
        return True, f"it is refused: {refusal}"
    highest = miss = broken = count = 0
    for series in corners(summary, 12):
        for voltage in summary.json["interface_voltage_pu"]:
            for period, outputs in enumerate(dispatch(series, voltage)):
                net.ext_grid.vm_pu = voltage
                sun.time_step(net, period)
                apply(net, outputs)
                pp.control.run_control(net, max_iter=200, numba=False)
                flow(net)
                made = complex(*net.res_ext_grid.loc[0, ["p_mw", "q_mvar"]])
                miss = max(miss, abs(made - series[period]) - summary.tolerance[period])
                highest = max(highest, net.res_bus.vm_pu.max())
                broken += (net.res_bus.vm_pu - 1).abs().max() > 0.0601
                count += 1
    return not broken and miss < 0.002, (
        f"{broken} of {count} certified dispatches break a voltage limit in pandapower: up to {highest:.4f} pu "
        f"against 1.06. The exchange is missed by up to {miss:.4f} MVA"
    )


main(check)
