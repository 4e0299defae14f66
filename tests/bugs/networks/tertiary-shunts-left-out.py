"""A substation's tertiary winding has a switched capacitor and a switched reactor of the same size.

Their middle steps cancel, so the winding passes for idle, and both are left out of the model. With the capacitor on,
certified setpoints overload the transformer. The control has no such shunts.
"""

from harness.replay import Refused, apply, battery, corners, dispatch, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import DiscreteShuntController, DiscreteTapControl


def check():
    net = pp.create_empty_network()
    for kilovolts in (110, 20, 10, 20):
        pp.create_bus(net, kilovolts, min_vm_pu=0.85, max_vm_pu=1.15)
    pp.create_ext_grid(net, 0, 0.95)
    taps = dict(
        tap_side="hv", tap_neutral=0, tap_min=-12, tap_max=12, tap_step_percent=1.25, tap_pos=0
    )
    pp.create_transformer3w_from_parameters(
        net,
        0,
        1,
        2,
        110,
        20,
        10,
        40,
        40,
        15,
        10,
        6,
        4,
        0.3,
        0.3,
        0.3,
        20,
        0.05,
        tap_changer_type="Ratio",
        **taps,
    )
    DiscreteTapControl(net, 0, 0.99, 1.01, side="mv", element="trafo3w")
    pp.create_line_from_parameters(net, 1, 3, 1, 0.1, 0.1, 300, 1)
    pp.create_load(net, 1, 25, 0)
    battery(net, 3, 15, 20)
    for size in () if CONTROL else (10, -10):
        DiscreteShuntController(net, pp.create_shunt(net, 2, size, step=0), 1.06, tol=0.03)
    try:
        summary = imported(net, 1)
    except Refused as refusal:
        if CONTROL or not any(word in str(refusal) for word in ("winding", "shunt")):
            raise Stuck(str(refusal))
        return True, f"it is refused: {refusal}"
    loadings = []
    for series in corners(summary, 12):
        apply(net, dispatch(series, 1.0)[0])
        pp.control.run_control(net, numba=False)
        apply(net, dispatch(series, net.res_bus.vm_pu[1])[0])
        flow(net)
        loadings.append(net.res_trafo3w.loading_percent[0])
    over = sum(it > 100.05 for it in loadings)
    return (
        not over,
        f"{over} of {len(loadings)} certified dispatches overload the transformer: up to {max(loadings):.1f}%",
    )


main(check)
