"""A feeder has one line regulator, with a tap controller and line-drop compensation, both in service.

flexgate refuses it, and says to set `regulated_substation = false` and list it in `regulators`. Listed with its
controller's dead band, it is accepted, and its compensation is dropped with no word. The control has a small load
in front of the regulator, so that nothing asks for the listing.
"""

from harness.replay import (
    AREA,
    OUT,
    Refused,
    Summary,
    accepted,
    apply,
    battery,
    corners,
    dispatch,
    flow,
    imported,
    must,
    pp,
)
from harness.script import CONTROL, Stuck, main
from pandapower.control import Characteristic, DiscreteTapControl, VmSetTapControl

LEAST, MOST = 0.95, 1.05


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 4, 20.0, min_vm_pu=LEAST, max_vm_pu=MOST)
    pp.create_ext_grid(net, 0)
    pp.create_line_from_parameters(net, 0, 1, 3, 0.3, 0.38, 10, 0.4)
    taps = dict(
        tap_side="hv", tap_neutral=0, tap_min=-16, tap_max=16, tap_step_percent=0.625, tap_pos=0
    )
    pp.create_transformer_from_parameters(
        net, 1, 2, 12, 20, 20, 0.2, 1, 5, 0.1, tap_changer_type="Ratio", **taps
    )
    pp.create_line_from_parameters(net, 2, 3, 12, 0.3, 0.38, 10, 0.4)
    pp.create_load(net, 3, 1.0, 0.3)
    if CONTROL:
        pp.create_load(net, 1, 0.01)
    battery(net, 3, 5, 2)
    control = DiscreteTapControl.from_tap_step_percent(net, 0, 1.0)
    VmSetTapControl(net, control.index, Characteristic(net, [0, 4], [1.0, 1.04]).index)
    pp.create_bus(net, 20.0, min_vm_pu=LEAST, max_vm_pu=MOST)
    pp.create_line_from_parameters(net, 2, 4, 1, 0.3, 0.38, 10, 0.4)
    pp.create_load(net, 4, 5.0, 1.0)
    try:
        summary = imported(net, 1)
    except Refused as advice:
        if "list it in regulators" not in str(advice):
            raise Stuck(str(advice))
        band = [float(control.vm_lower_pu), float(control.vm_upper_pu)]
        with (AREA / "area.toml").open("a") as file:
            file.write(
                f'regulated_substation = false\nregulators = [{{ branch = "trafo:0", voltage_pu = {band} }}]\n'
            )
        try:
            accepted("summarize", AREA, "--out", OUT, "--periods", 1)
        except Refused as refusal:
            return True, f"the listing is refused: {refusal}"
        must("check", AREA, "--summary", OUT)
        summary = Summary(OUT)
    highest = broken = count = 0
    for series in corners(summary, 12):
        apply(net, dispatch(series, 1.0)[0])
        pp.control.run_control(net, max_iter=100, numba=False)
        flow(net)
        voltages = net.res_bus.vm_pu
        highest, count = max(highest, voltages.max()), count + 1
        broken += voltages.max() > MOST + 1e-4 or voltages.min() < LEAST - 1e-4
    return not broken, (
        f"{broken} of {count} certified dispatches break a voltage limit with pandapower's controllers at rest: "
        f"up to {highest:.4f} pu against {MOST}"
    )


main(check)
