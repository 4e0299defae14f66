"""The verifier confirms a fresh summary.

A substation of 4 MVA has a switched capacitor on its busbar, and a fixed solar plant on a P(U) curve.
`--control` has no curve.
"""

import pandapower as pp
from harness import CONTROL, Stuck, main
from harness import stored_day as stored
from harness.summaries import must
from pandapower.control import DiscreteShuntController

DEVICES = f"""id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,p_of_u
roofs,1,load,-0.8,0,,,,{"" if CONTROL else "1.055:-0.8 1.095:0"}
large,1,battery,3.4,0,1.7,0.5,0.9,
small,0,battery,0.3,3,20,0.5,1,
"""
SETTINGS = """id = "t"
operator = "op"
network = "network.json"
interface_voltage_pu = [1.01, 1.05]
supply_voltage_pu = [0.97, 1.03]
[forecast_error]
load = 0
solar = 0.1
"""


def network():
    net = pp.create_empty_network()
    pp.create_buses(net, 2, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, pp.create_bus(net, 110.0))
    taps = dict(
        tap_side="hv", tap_neutral=0, tap_min=-12, tap_max=12, tap_step_percent=1.25, tap_pos=0
    )
    pp.create_transformer_from_parameters(
        net, 2, 0, 4, 110, 20, 0.4, 8, 0, 0, tap_changer_type="Ratio", **taps
    )
    pp.create_line_from_parameters(net, 0, 1, 1, 0.3, 1.0, 800, 0.4)
    DiscreteShuntController(net, pp.create_shunt(net, 0, -0.1, step=0, max_step=1), 1.0, tol=0.01)
    return net


def check():
    area = stored.area("area", DEVICES)
    (area / "area.toml").write_text(SETTINGS)
    (area / "profiles.csv").write_text(
        "time,one\n" + "".join(f"2027-06-01T12:{15 * n:02}:00Z,1\n" for n in range(3))
    )
    pp.to_json(network(), str(area / "network.json"))
    summary = area.with_name("summary")
    must("summarize", area, "--out", summary, "--periods", 3, "--tolerance", 0.3)
    [(usual, _), (code, said)] = stored.checks(area, summary)
    if usual:
        raise Stuck("the quick check refuses it too")
    return code == 0, f"check --quick passes, and check exits {code}: {said}"


main(check)
