"""Files in which one flexible device takes another's id are refused (docs/networks.md).

Unnamed plants of 1 and 3 MVA at one bus trade indices, in an export with other saved powers. In the control the powers stay.
With `--shifted`, two buses lose one of their two plants each, and `sgen:1` passes to the other bus.
"""

import sys

import pandapower as pp
from harness import CONTROL, main
from harness.room import Room

# Each plant's bus, saved power and rating.
THEN = [(1, 0.5, 1), (1, 2, 3)]
NOW = THEN[::-1] if CONTROL else [(1, 2.2, 3), (1, 0.6, 1)]
if "--shifted" in sys.argv:
    THEN = [(1, 0.5, 1), (1, 0.5, 1), (2, 0.5, 1), (2, 0.5, 1)]
    NOW = THEN[1:] if CONTROL else THEN[1:3]


def network(plants):
    net = pp.create_empty_network()
    pp.create_ext_grid(net, pp.create_bus(net, 20, "Station"))
    for name, mva in ("Farm", 5), ("Quarry", 6):
        bus = pp.create_bus(net, 20, name)
        pp.create_line_from_parameters(net, 0, bus, 1, 0.1, 0.1, 0, mva / 34.64, name=name)
    for bus, mw, mva in plants:
        pp.create_sgen(net, bus, mw, sn_mva=mva, type="PV", controllable=True)
    return pp.to_json(net)


class Site(Room):
    def configure(self, name, head, *rest):
        super().configure(name, head + (self.listeners(name) if name == "t" else ""), *rest)

    def deliver(self, name, file, text):
        if file == "network.m":
            file, text = "network.json", network(THEN)
        super().deliver(name, file, text.replace("network.m", "network.json"))


def check():
    room = Site(devices="id,bus,kind,p_mw,profile\ntown,2,load,0.5,flat\n")
    room.start("t")
    put = lambda plants: room.put("t", "network.json", network(plants), 20)
    room.expect("the API", lambda: put(THEN)[0] == 200)
    status, said = put(NOW)
    return status == 422, f"{THEN} becomes {NOW}, and PUT answers {status} {said[:120]}"


main(check)
