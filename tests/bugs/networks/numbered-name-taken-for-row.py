"""M27, B4: an element can be named by its pandapower `name`, and the manual says to prefer that.

Two cables in parallel carry a solar plant. The network calls its lines "003", "001" and "002", in that order.
`switching.csv` opens "003", one of the pair. In the control the names are "K003" and so on.
The outputs are replayed by pandapower, with that cable open.
"""

import pandapower as pp
from harness import CONTROL, main, say
from harness.live_area import LiveArea, follow

MARK = "K" if CONTROL else ""


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20, min_vm_pu=0.94, max_vm_pu=1.06)
    pp.create_ext_grid(net, 0)
    for name, bus in ("003", 1), ("001", 1), ("002", 2):
        pp.create_line_from_parameters(net, 0, bus, 2, 0.3, 0.1, 0, 0.08, name=MARK + name)
    pp.create_load(net, 2, 0.05, 0.01)
    area = LiveArea(net, "id,bus,kind,p_mw,q_mvar\npv,1,solar,5,0.3\n")
    if cause := area.refusal("switching.csv", f'branch,closed\n"{MARK}003",0\n'):
        return not CONTROL, f"it was refused: {cause}"
    output = area.orders()["pv"]
    net.line.loc[net.line.name == f"{MARK}003", "in_service"] = False
    loading = follow(net, 1, output).res_line.loading_percent.max()
    say("health:", area.health("area"), "status:", area.status("area"))
    return (
        loading <= 100.1,
        f"the list was accepted. The plant is told {output[0]:.2f} MW, and the cable that is left carries {loading:.0f}%",
    )


main(check)
