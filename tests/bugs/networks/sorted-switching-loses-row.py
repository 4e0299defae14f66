"""B4, and the fix that refuses a row of data above the header.

`switching.csv` opens one of two parallel cables by its row, and a spur by its name. The file is sorted, header and all,
which puts the number above the header. In the control it isn't sorted. The outputs are replayed by pandapower.
"""

import pandapower as pp
from harness import CONTROL, main, say
from harness.live_area import LiveArea, follow

LINES = ["branch,closed\n", "1,0\n", "line:2,0\n"]


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20, min_vm_pu=0.94, max_vm_pu=1.06)
    pp.create_ext_grid(net, 0)
    for bus in 1, 1, 2:
        pp.create_line_from_parameters(net, 0, bus, 2, 0.3, 0.1, 0, 0.08)
    area = LiveArea(net, "id,bus,kind,p_mw,q_mvar\npv,1,solar,5,0.3\n")
    if cause := area.refusal("switching.csv", "".join(LINES if CONTROL else sorted(LINES))):
        return not CONTROL, f"it was refused: {cause}"
    output = area.orders()["pv"]
    net.line.loc[[0, 2], "in_service"] = False
    loading = follow(net, 1, output).res_line.loading_percent.max()
    say("health:", area.health("area"), "warnings:", area.status("area")["warnings"])
    return (
        loading <= 100.1,
        f"the list was accepted. The plant is told {output[0]:.2f} MW, and the cable that is left carries {loading:.0f}%",
    )


main(check)
