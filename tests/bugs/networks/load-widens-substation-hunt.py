"""A substation's tap controller has a dead band of 0.01 pu, and steps of 1.5%.

`import` makes room for the overshoot of a step at no load. A reactive load widens the step, so the taps
leave the band, and take a bus past its limit. The control's transformer has next to no impedance.
"""

import numpy as np
from harness.replay import apply, battery, dispatch, flow, imported, pp
from harness.script import CONTROL, main
from pandapower.control import DiscreteTapControl

LEAST = 0.97


def network():
    net = pp.create_empty_network()
    pp.create_bus(net, 110.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_buses(net, 2, 20.0, min_vm_pu=LEAST, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0)
    taps = dict(
        tap_side="hv", tap_neutral=0, tap_min=-9, tap_max=9, tap_step_percent=1.5, tap_pos=0
    )
    pp.create_transformer_from_parameters(
        net,
        0,
        1,
        40,
        110,
        20,
        0.3,
        0.4 if CONTROL else 16.2,
        18,
        0.05,
        tap_changer_type="Ratio",
        **taps,
    )
    pp.create_line_from_parameters(net, 1, 2, 5, 0.3, 0.38, 10, 0.4)
    pp.create_load(net, 1, 26, 12)
    pp.create_load(net, 2, 2, 0.8)
    battery(net, 2, 2, 2)
    control = DiscreteTapControl(net, 0, 0.995, 1.005)
    return net, control


def last_states(net, control):
    """Runs the controller until it rests or goes round. Gives the tap positions that it then takes."""
    seen = []
    flow(net)
    control.initialize_control(net)
    while net.trafo.tap_pos[0] not in seen:
        seen.append(net.trafo.tap_pos[0])
        if not control.is_converged(net):
            control.control_step(net)
            flow(net)
    return seen[seen.index(net.trafo.tap_pos[0]) :]


def check():
    net, control = network()
    summary = imported(net, 1)
    low, high = summary.json["interface_voltage_pu"]
    outside, lowest = 0, 1
    for turn in (1 + 1j, 1 + 2j):
        series = summary.series(summary.extreme(np.array([turn], complex)))
        apply(net, dispatch(series, low)[0])
        for supply in np.arange(0.95, 0.97, 0.0003):
            net.ext_grid.vm_pu = supply
            for net.trafo.tap_pos in last_states(net, control):
                flow(net)
                busbar = net.res_bus.vm_pu[1]
                outside = max(outside, low - busbar, busbar - high)
                lowest = min(lowest, net.res_bus.vm_pu[2])
    return outside < 1e-4 and lowest > LEAST - 1e-4, (
        f"the band is {low} to {high} pu. At certified setpoints the taps take the busbar {outside:.4f} pu "
        f"outside it, and a bus down to {lowest:.4f} pu against {LEAST}"
    )


main(check)
