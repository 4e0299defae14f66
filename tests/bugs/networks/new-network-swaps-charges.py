"""A new network is refused, or costs the stores' use, if a reference would then mean another element.

Two named batteries trade indices in a new export. `charge.csv` stays in force, so the empty one, which
stands behind an overloaded line, is taken for the full one. `--control` exports them in the same order.
"""

import time

import pandapower as pp
from harness import CONTROL, iso, main, records
from harness.formats import rows_if_any
from harness.room import Room

LINES_MVA = {"Mill": 2, "Yard": 5}


def network(order, load_mw):
    net = pp.create_empty_network()
    pp.create_ext_grid(net, pp.create_bus(net, 20, "Station"))
    buses = {it: pp.create_bus(net, 20, it) for it in LINES_MVA}
    for it, mva in LINES_MVA.items():
        pp.create_line_from_parameters(net, 0, buses[it], 1, 0.1, 0.1, 0, mva / 34.64, name=it)
    pp.create_load(net, buses["Mill"], load_mw)
    for it in order:
        pp.create_storage(
            net,
            buses[it],
            0,
            40,
            sn_mva=1.5,
            soc_percent=50,
            name=f"{it} battery",
            controllable=True,
        )
    return pp.to_json(net)


class Site(Room):
    def deliver(self, name, file, text):
        if file == "network.m":
            file, text = "network.json", network(["Mill", "Yard"], 1.5)
        super().deliver(name, file, text.replace("network.m", "network.json"))


def check():
    room = Site(devices="id,bus,kind,p_mw,profile\ntown,2,load,0.5,flat\n")
    now = iso(int(room.now()))
    room.deliver("t", "meter.csv", f"time,p_mw,q_mvar\n{now},2,0\n")
    room.deliver("t", "charge.csv", f"time,id,mwh\n{now},storage:0,0\n{now},storage:1,30\n")
    room.start("t")
    room.wait_for_summaries()
    order = ["Mill", "Yard"] if CONTROL else ["Yard", "Mill"]
    room.deliver("t", "network.json", network(order, 2.5))
    time.sleep(8)
    cycle = room.gate()
    result = room.expect("a result", lambda: room.results("t").get(cycle))
    time.sleep(3)
    outputs = {
        it["id"]: float(it["p_mw"]) for it in rows_if_any(room.state("t") / "outputs/now.csv")
    }
    given = outputs.get(f"storage:{order.index('Mill')}", 0)
    return given < 0.01, (
        f"Mill's empty battery is told {given:.2f} MW, and without that its line is at 125%. The result is "
        f"{records.Verdict.Name(result.verdict)}, with the alarms {room.admin.alarms()}"
    )


main(check)
