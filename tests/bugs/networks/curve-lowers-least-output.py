"""A CHP plant of 2 MW and 2.1 MVA must run at 2 MW. It has a Q(U) curve, and stands in the curve's dead band.

`dispatch` must never tell it less than its `min_p_mw`. The control has no curve, which gives the same power flow.
"""

from harness.replay import Refused, battery, corners, dispatch, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, CharacteristicControl


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.0)
    pp.create_line_from_parameters(net, 0, 1, 2, 0.16, 0.12, 270, 0.36)
    pp.create_load(net, 1, 1.0, 0.2)
    pp.create_sgen(
        net, 1, 2.0, sn_mva=2.1, type="CHP", controllable=True, min_p_mw=2.0, max_p_mw=2.0
    )
    battery(net, 1, 0.5, 0.5)
    if not CONTROL:
        curve = Characteristic(net, [0.92, 0.98, 1.02, 1.08], [0.924, 0.0, 0.0, -0.924])
        CharacteristicControl(net, "sgen", "q_mvar", 0, "res_bus", "vm_pu", 1, curve.index)
    try:
        summary = imported(net, 1)
    except Refused as refusal:
        if CONTROL or "sgen" not in str(refusal):
            raise Stuck(str(refusal))
        return True, f"it is refused: {refusal}"
    told = [dispatch(series, 1.0)[0]["sgen:0"].real for series in corners(summary, 8)]
    return min(
        told
    ) > 1.999, f"the plant is told {min(told):.3f} to {max(told):.3f} MW, and its least is 2"


main(check)
