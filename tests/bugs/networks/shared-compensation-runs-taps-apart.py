"""Two parallel substation transformers, of 25 and 40 MVA, have one tap controller with line-drop compensation.

pandapower gives each a setpoint from its own load, so their taps run apart. flexgate refuses that with a
controller for each, but takes one controller for both to keep them in step. The control has two of 40 MVA.
"""

from harness.replay import Refused, apply, battery, corners, dispatch, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, DiscreteTapControl, VmSetTapControl


def check():
    net = pp.create_empty_network()
    pp.create_bus(net, 110.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0)
    for size in (40 if CONTROL else 25, 40):
        pp.create_transformer(net, 0, 1, f"{size} MVA 110/20 kV")
    pp.create_line_from_parameters(net, 1, 2, 2, 0.1, 0.11, 300, 0.5)
    pp.create_load(net, 1, 45, 10)
    battery(net, 2, 8, 8)
    control = DiscreteTapControl.from_tap_step_percent(net, [0, 1], 1.0)
    curve = Characteristic(net, [0, 100], [1.0, 1.06])
    VmSetTapControl(net, control.index, curve.index, variable="loading_percent")
    try:
        summary = imported(net, 1)
    except Refused as refusal:
        if CONTROL or "trafo" not in str(refusal):
            raise Stuck(str(refusal))
        return True, f"it is refused: {refusal}"
    (low, high), loadings, apart = summary.json["interface_voltage_pu"], [], 0
    for series in corners(summary, 8):
        net.trafo.tap_pos, voltage = 0, high
        for _ in range(3):
            apply(net, dispatch(series, voltage)[0])
            pp.control.run_control(net, max_iter=60, numba=False)
            flow(net)
            voltage = min(max(net.res_bus.vm_pu[1], low), high)
        loadings.append(net.res_trafo.loading_percent.max())
        apart = max(apart, abs(net.trafo.tap_pos.diff()[1]))
    over = sum(it > 100.05 for it in loadings)
    return not over, (
        f"{over} of {len(loadings)} certified dispatches overload a transformer with pandapower's controllers "
        f"at rest: up to {max(loadings):.1f}%, with the taps up to {apart:.0f} steps apart"
    )


main(check)
