"""A flexible solar park of 5 MW follows the usual cos phi(P) curve, in an area that may export only 1 MW.

It keeps every limit once it is turned down to 1.5 MW, which is below the curve's bend at half power.
The area is refused. The control has a line's rating in place of the limit on export, and needs the same curtailment.
"""

from harness.replay import Refused, battery, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, CharacteristicControl


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.0)
    pp.create_line_from_parameters(net, 0, 1, 2, 0.16, 0.12, 10, 0.03 if CONTROL else 0.36)
    pp.create_load(net, 1, 1.0, 0.2)
    pp.create_sgen(net, 1, 5.0, type="PV", controllable=True, min_p_mw=0, max_p_mw=5.0)
    battery(net, 1, 0.1, 0.1)
    curve = Characteristic(net, [0, 2.5, 5.0], [0, 0, -1.64])
    CharacteristicControl(net, "sgen", "q_mvar", 0, "sgen", "p_mw", 0, curve.index)
    try:
        imported(net, 1, settings="" if CONTROL else "exchange_mw = [-1.0, 10.0]\n")
        return True, "the area gets a set"
    except Refused as refusal:
        cause = str(refusal).split("error:")[-1]
    net.sgen.p_mw = 1.5
    pp.control.run_control(net, numba=False)
    flow(net)
    made, loading = net.res_ext_grid.p_mw[0], net.res_line.loading_percent[0]
    if made < -1 or loading > 100:
        raise Stuck("that dispatch breaks a limit")
    return (
        False,
        f"at 1.5 MW the area exchanges {made:.2f} MW and loads its line {loading:.0f}%, but: {cause}",
    )


main(check)
