"""A28, M21, B4: "A new network file is refused if a reference would then mean another element."

Two feeders each have a line regulator. The Mill's is out of order, and is listed under `locked`. The Quarry's works, and has
a solar plant behind it. The next export of the same network lists the Quarry's equipment first. In the control the order stays.
The outputs are replayed by pandapower, with the Quarry's controller running.
"""

import pandapower as pp
from harness import CONTROL, main, say
from harness.live_area import LiveArea, follow
from pandapower.control import DiscreteTapControl

FEEDERS = {"Mill": 1, "Quarry": 4}
PLANT_BUS, LIMIT = 6, 1.06


def network(order, note=""):
    net = pp.create_empty_network(name=note)
    pp.create_buses(
        net, 7, 20, name=[f"bus {n}" for n in range(7)], min_vm_pu=0.94, max_vm_pu=LIMIT
    )
    pp.create_ext_grid(net, 0)
    for name in order:
        n = FEEDERS[name]
        pp.create_line_from_parameters(net, 0, n, 1, 0.2, 0.1, 0, 0.4, name=f"{name} head")
        trafo = pp.create_transformer_from_parameters(
            net, n, n + 1, 10, 20, 20, 0.1, 1, 0, 0, name=f"{name} regulator", tap_side="hv", tap_neutral=0,
            tap_min=-16, tap_max=16, tap_step_percent=0.625, tap_pos=0, tap_changer_type="Ratio",
        )  # fmt: skip
        DiscreteTapControl(net, trafo, 1.03, 1.045)
        pp.create_line_from_parameters(net, n + 1, n + 2, 12, 0.4, 0.3, 0, 0.3, name=f"{name} tail")
        pp.create_load(net, n + 2, 0.3, 0.1)
    return net


def highest(output):
    real = network(["Mill", "Quarry"])
    real.controller.loc[0, "in_service"] = False
    return follow(real, PLANT_BUS, output, run_control=True).res_bus.vm_pu.max()


def check():
    devices = f"id,bus,kind,p_mw,q_mvar\npv,{PLANT_BUS},solar,5,0.3\n"
    area = LiveArea(network(["Mill", "Quarry"]), devices, 'locked = ["DiscreteTapControl:0"]\n')
    before = area.orders()["pv"]
    say(f"at first the plant is told {before[0]:.2f} MW, which gives {highest(before):.4f} pu")
    order = ["Mill", "Quarry"] if CONTROL else ["Quarry", "Mill"]
    if cause := area.refusal("network.json", pp.to_json(network(order, "second export"))):
        return not CONTROL, f"it was refused: {cause}"
    after = area.orders()["pv"]
    say("health:", area.health("area"), "result:", str(area.results("a001").get(2)).split())
    return highest(after) <= LIMIT + 1e-4, (
        f"the second export was accepted. The plant is told {after[0]:.2f} MW, which gives {highest(after):.4f} pu against {LIMIT}"
    )


main(check)
