"""A stiff feeder, far from every limit, has a fixed solar park on IEEE 1547's Q(U) curve, and a battery.

The curve's knee lies inside the band. The battery has 1.6 times the Q that it takes to hold one exchange across
the band, which pandapower confirms. The area is refused all the same. The control's curve has the same
swing across the band, with no knee in it. With `--p-of-u` a small roof has a P(U) curve.
"""

import sys

import numpy as np
from harness.replay import Refused, battery, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, CharacteristicControl

MOST_Q = 0.2


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.015)
    pp.create_line_from_parameters(net, 0, 1, 2, 0.16, 0.12, 270, 0.5)
    pp.create_load(net, 1, 6.0, 1.5)
    pp.create_sgen(net, 1, 5.0, sn_mva=10, type="PV")
    battery(net, 1, 1, MOST_Q)
    points = ([1.0, 1.03], [0, -0.44]) if CONTROL else ([0.92, 0.98, 1.02, 1.08], [4.4, 0, 0, -4.4])
    curve = Characteristic(net, *points)
    CharacteristicControl(net, "sgen", "q_mvar", 0, "res_bus", "vm_pu", 1, curve.index, tol=1e-7)
    if "--p-of-u" in sys.argv:
        roof = pp.create_sgen(net, 1, 0.001, type="PV")
        cap = Characteristic(net, [1.0, 1.1], [0.001, 0]).index
        CharacteristicControl(net, "sgen", "p_mw", roof, "res_bus", "vm_pu", 1, cap, tol=1e-7)
    try:
        imported(net, 1)
        return True, "the area gets a set"
    except Refused as refusal:
        cause = str(refusal).split("error:")[-1]

    def exchange(voltage):
        net.ext_grid.vm_pu = voltage
        pp.control.run_control(net, numba=False)
        flow(net)
        return net.res_ext_grid.loc[0, ["p_mw", "q_mvar"]].to_numpy(float)

    target, needed = (exchange(1.005) + exchange(1.025)) / 2, 0
    for voltage in np.linspace(1.005, 1.025, 5):
        for _ in range(4):
            net.storage.loc[0, ["p_mw", "q_mvar"]] += target - exchange(voltage)
        needed = max(needed, abs(net.storage.q_mvar[0]))
        if abs(exchange(voltage) - target).max() > 1e-4 or needed > MOST_Q:
            raise Stuck("the battery can't hold that exchange")
    return (
        False,
        f"{needed:.3f} of the battery's {MOST_Q} Mvar hold one exchange across the band, but: {cause}",
    )


main(check)
