"""If a gateway's point would mean another element in a new network, the area holds (docs/networks.md).

Two named solar plants of 3 MW stand behind lines of 1 and 5 MVA. A new export has them under each
other's index. The control room's wiring stays. `--control` exports them in the same order.
"""

import time

import pandapower as pp
from harness import CONTROL, main
from harness.room import CHARGE, USUAL, Gateway, Room

LINES_MVA = {"Farm": 1, "Quarry": 5}


def network(order, name):
    net = pp.create_empty_network(name)
    pp.create_ext_grid(net, pp.create_bus(net, 20, "Station"))
    buses = {it: pp.create_bus(net, 20, it) for it in LINES_MVA}
    for it, mva in LINES_MVA.items():
        pp.create_line_from_parameters(net, 0, buses[it], 1, 0.1, 0.1, 0, mva / 34.64, name=it)
    for it in order:
        pp.create_sgen(net, buses[it], 3, name=f"{it} PV", type="PV", controllable=True)
    return pp.to_json(net)


class Site(Room):
    def deliver(self, name, file, text):
        if file == "network.m":
            file, text = "network.json", network(["Farm", "Quarry"], "May")
        super().deliver(name, file, text.replace("network.m", "network.json"))


def check():
    del USUAL[CHARGE]
    room = Site(devices="id,bus,kind,p_mw,profile\ntown,2,load,0.5,flat\n")
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    room.start("t")
    room.wait_for_summaries()
    room.wait_for_summaries()
    room.gate()
    room.expect("a pass", lambda: gateway.shown("result") == 1)
    room.jump_to(room.first + 2)
    before = room.expect("Farm's cap", lambda: gateway.shown("p", "sgen:0"))
    order = ["Farm", "Quarry"] if CONTROL else ["Quarry", "Farm"]
    room.deliver("t", "network.json", network(order, "June"))
    time.sleep(3)
    room.expect(
        "a summary, or a hold", lambda: room.has_summary("t") or room.status("t")["refused"]
    )
    cycle = room.gate()
    room.expect("a result", lambda: gateway.shown("result_cycle") == cycle)
    room.jump_to(room.first + 902)
    room.stop("gateway")  # So that it reads everything anew.
    room.start("gateway")
    time.sleep(8)
    cap = gateway.shown("p", "sgen:0")
    return (cap or 0) < 1.01, (
        f"Farm, on a line of 1 MVA, was capped at {before:.2f} MW, and is now at {cap}; result "
        f"{gateway.shown('result')} {gateway.flags()}; /health {room.health('gateway')}"
    )


main(check)
