"""A line regulator is near its last tap, with a fixed solar plant behind it and a stated solar error.

Every voltage is far inside its limits, under the worst error too. The area is refused for "the range of the taps".
The control has more load, which is harder, and gets a set.
"""

from harness.replay import Refused, battery, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from pandapower.control import DiscreteTapControl

LOAD = 6.5 if CONTROL else 5.75


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 4, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.0)
    pp.create_line_from_parameters(net, 0, 1, 8, 0.3, 0.38, 10, 0.5)
    taps = dict(
        tap_side="hv", tap_neutral=0, tap_min=-8, tap_max=8, tap_step_percent=0.625, tap_pos=0
    )
    pp.create_transformer_from_parameters(
        net, 1, 2, 12, 20, 20, 0.3, 4, 5, 0.1, tap_changer_type="Ratio", **taps
    )
    DiscreteTapControl(net, 0, 1.01, 1.03)
    pp.create_line_from_parameters(net, 2, 3, 2, 0.3, 0.38, 10, 0.5)
    pp.create_load(net, 1, 0.1)
    pp.create_load(net, 3, LOAD, 0.3 * LOAD)
    pp.create_sgen(net, 3, 2, type="PV")
    battery(net, 3, 0.01, 2)
    try:
        imported(net, 1, settings="[forecast_error]\nload = 0.05\nsolar = 0.2\n")
        return True, "the area gets a set"
    except Refused as refusal:
        cause = str(refusal).split("error: ")[-1]
    # A little more than the worst error, with the battery idle.
    net.load.p_mw += 0.053 * net.load.p_mw
    net.load.q_mvar += 0.053 * net.load.p_mw
    net.sgen.p_mw, net.sgen.q_mvar, net.ext_grid.vm_pu = 1.5, -0.1, 0.99
    pp.control.run_control(net, numba=False)
    flow(net)
    lowest, loading = (
        net.res_bus.vm_pu.min(),
        max(*net.res_line.loading_percent, *net.res_trafo.loading_percent),
    )
    if lowest < 0.9 or loading > 100:
        raise Stuck("the plan breaks a limit")
    return (
        False,
        f"under the worst error the plan has {lowest:.3f} pu against 0.9, and {loading:.0f}% loading, but: {cause}",
    )


main(check)
