"""A network calls its lines "003", "001" and "002", in that order, and a gateway has a breaker point for "003".

The gateway must keep that name, as the points file that `--draft` writes back shows. The control has "K003" and so on.
With `--check` the point says "3", which could be either, and which the gateway's check must refuse.
"""

import sys

import pandapower as pp
from harness import CONTROL, TOP, Stuck, main, rows
from harness.live_area import LiveArea
from harness.processes import flexgate

MARK = "K" if CONTROL else ""
NUMBER = "3" if "--check" in sys.argv and not CONTROL else "003"


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20, min_vm_pu=0.94, max_vm_pu=1.06)
    pp.create_ext_grid(net, 0)
    for name, bus in ("003", 1), ("001", 1), ("002", 2):
        pp.create_line_from_parameters(net, 0, bus, 2, 0.3, 0.1, 0, 0.08, name=MARK + name)
    area = LiveArea(net, "id,bus,kind,p_mw,q_mvar\npv,1,solar,5,0.3\n")
    config, points = TOP / "gateway.toml", TOP / "points.csv"
    config.write_text(f'areas = ["{area.folder("area")}"]\n')
    points.write_text(
        f"area,signal,name,station,address,scale,used\na001,breaker,{MARK}{NUMBER},1,7,,\n"
    )
    if "--check" in sys.argv:
        said = flexgate("gateway", "--config", config, "--check", check=False).stderr
        return ("write name:003" in said) != CONTROL, f"the check said {said!r}"
    flexgate("gateway", "--config", config, "--draft")
    names = [it["name"] for it in rows(points) if it["signal"] == "breaker"]
    if len(names) != 1:
        raise Stuck(f"the breakers are {names}")
    return names[0].endswith("003"), f"the point is for branch {names[0]}"


main(check)
