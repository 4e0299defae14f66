"""A28, B4: "A new network file is refused if a reference would then mean another element."

The operator's export names each line after its index, as in "Line 0". `switching.csv` opens `line:0`, one of two parallel cables.
The next export lists a new spur first, so `line:0` joins other buses. The buses keep their numbers and names.
In the control the lines have no names. The outputs are replayed by pandapower.
"""

import time

import pandapower as pp
from harness import CONTROL, Stuck, main, say
from harness.live_area import LiveArea, follow


def network(ends):
    net = pp.create_empty_network()
    pp.create_buses(
        net,
        max(ends) + 1,
        20,
        name=["Town", "Farm", "Mill"][: max(ends) + 1],
        min_vm_pu=0.94,
        max_vm_pu=1.06,
    )
    pp.create_ext_grid(net, 0)
    for n, bus in enumerate(ends):
        pp.create_line_from_parameters(
            net, 0, bus, 2 * bus, 0.3, 0.1, 0, 0.08 * bus, name=None if CONTROL else f"Line {n}"
        )
    return net


def check():
    area = LiveArea(network([1, 1]), "id,bus,kind,p_mw,q_mvar\npv,1,solar,5,0.3\n")
    if (answer := area.send_file("switching.csv", "branch,closed\nline:0,0\n"))[0] != 200:
        raise Stuck(f"the list got {answer}")
    time.sleep(2)
    say(f"at first the plant is told {area.orders()['pv'][0]:.2f} MW")
    net = network([2, 1, 1])
    if cause := area.refusal("network.json", pp.to_json(net)):
        return True, f"it was refused: {cause}"
    output = area.orders()["pv"]
    net.line.loc[1, "in_service"] = False
    loading = follow(net, 1, output).res_line.loading_percent.max()
    say("health:", area.health("area"))
    return loading <= 100.1, (
        f"the second export was accepted. The plant is told {output[0]:.2f} MW, and the cable that is left carries {loading:.0f}%"
    )


main(check)
