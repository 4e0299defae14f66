"""A switched capacitor bank hangs on a regulated substation's high side, by 100 m of cable.

On the busbar itself it would be refused. Behind the cable it is taken as a fixed one of half its size. With the
bank on, certified setpoints pass the `ext_grid`'s limit on Q. The control's bank has no controller, and is on.
"""

from harness.replay import Refused, apply, battery, corners, dispatch, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import DiscreteShuntController, DiscreteTapControl

LEAST_Q = -12


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 2, 110.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 0.98, min_q_mvar=LEAST_Q, max_q_mvar=30)
    pp.create_line_from_parameters(net, 0, 1, 0.1, 0.06, 0.14, 140, 0.5)
    bank = pp.create_shunt(net, 1, -10, step=1)
    if not CONTROL:
        DiscreteShuntController(net, bank, 1.02, tol=0.02)
    DiscreteTapControl(net, pp.create_transformer(net, 0, 2, "40 MVA 110/20 kV"), 0.985, 1.015)
    pp.create_line_from_parameters(net, 2, 3, 2, 0.1, 0.11, 300, 0.5)
    pp.create_load(net, 3, 8, 1)
    battery(net, 3, 8, 8)
    try:
        summary = imported(net, 1)
    except Refused as refusal:
        if CONTROL or "shunt" not in str(refusal):
            raise Stuck(str(refusal))
        return True, f"it is refused: {refusal}"
    least = 0
    for series in corners(summary, 8):
        apply(net, dispatch(series, 1.0)[0])
        pp.control.run_control(net, numba=False)
        apply(net, dispatch(series, net.res_bus.vm_pu[2])[0])
        flow(net)
        least = min(least, net.res_ext_grid.q_mvar[0])
    return least > LEAST_Q - 0.002, (
        f"certified setpoints take the ext_grid to {least:.2f} Mvar, against a least of {LEAST_Q}, "
        f"with a tolerance of {summary.tolerance.max():.3f} MVA"
    )


main(check)
