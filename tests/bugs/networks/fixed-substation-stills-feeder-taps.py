"""A tap changer inside the area is modelled or refused (docs/networks.md).

A feeder has no substation, and says `regulated_substation = false`. One of its two distribution transformers has `autoTap`.
The control leaves that setting out.
"""

import pandapower as pp
from harness import CONTROL, TOP, main
from harness.summaries import must


def check():
    net = pp.create_empty_network()
    for kv in 20, 20, 0.4, 0.4:
        pp.create_bus(net, kv, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0)
    pp.create_line(net, 0, 1, 2, "NA2XS2Y 1x95 RM/25 12/20 kV")
    pp.create_load(net, 1, 0.5)
    for bus in 2, 3:
        pp.create_transformer(net, 1, bus, "0.63 MVA 20/0.4 kV")
        pp.create_load(net, bus, 0.2)
    net.trafo = net.trafo.assign(autoTap=[1, 0], autoTapSide="LV", autoTapMin=0.99, autoTapMax=1.03)
    pp.to_json(net, str(TOP / "network.json"))
    (TOP / "profiles.csv").write_text("time\n2027-06-01T12:00:00Z\n")
    (TOP / "area.toml").write_text(
        "id = 'a'\noperator = 'op'\nnetwork = 'network.json'\ninterface_voltage_pu = [1.0, 1.02]\n"
        + ("" if CONTROL else "regulated_substation = false\n")
    )
    is_modelled = "regulators" in must("validate", TOP, "--periods", 1)
    return is_modelled, f"validate lists the transformer as a regulator: {is_modelled}"


main(check)
