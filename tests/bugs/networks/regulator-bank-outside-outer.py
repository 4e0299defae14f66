"""Two parallel regulators move in step. One is an old transformer, with a no-load current of 1.5%.

The most that the area can carry within their ratings must lie within `outer`. The control's has 0.1%, as the other.
"""

import numpy as np
from harness.replay import battery, flow, imported, pp
from harness.script import CONTROL, main
from pandapower.control import DiscreteTapControl


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20.0, min_vm_pu=0.98, max_vm_pu=1.02)
    pp.create_ext_grid(net, 0)
    pp.create_line_from_parameters(net, 0, 1, 0.1, 0.1, 0.1, 10, 2)
    pp.create_load(net, 1, 1, 0.2)
    taps = dict(
        tap_side="hv", tap_neutral=0, tap_min=-16, tap_max=16, tap_step_percent=0.625, tap_pos=0
    )
    for size, idle in [(4, 0.1 if CONTROL else 1.5), (6, 0.1)]:
        pp.create_transformer_from_parameters(
            net, 1, 2, size, 20, 20, 0.5, 6, size, idle, tap_changer_type="Ratio", **taps
        )
    DiscreteTapControl(net, [0, 1], 1.005, 1.015)
    battery(net, 2, 12, 0.5)
    outer, beyond = np.array(imported(net, 1, "--band", 1, 1).periods[0]["outer"], float), 0
    low, high = 0, 12
    for _ in range(14):
        power = (low + high) / 2
        net.storage.p_mw = -power
        pp.control.run_control(net, numba=False)
        flow(net)
        if net.res_trafo.loading_percent.max() > 100 or (net.res_bus.vm_pu - 1).abs().max() > 0.02:
            high = power
            continue
        low, made = power, net.res_ext_grid.loc[0, ["p_mw", "q_mvar"]].to_numpy(float)
        beyond = max(
            beyond, ((outer[:, :2] @ made - outer[:, 2]) / np.hypot(*outer[:, :2].T)).max()
        )
    return (
        beyond < 0.002,
        f"an exchange of {made[0]:.2f} MW keeps every limit, and lies {beyond:.3f} MVA outside outer",
    )


main(check)
