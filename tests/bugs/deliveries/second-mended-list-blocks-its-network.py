"""To renumber by `PUT`, send the lists with the new bus numbers first, and the network within 15 minutes.

Between the two, `devices.csv` comes once more, still with the new numbers, and with a battery's rating corrected.
With `--drop` it comes only once, and leaves out a battery that has been scrapped. With `--control` it comes once, whole.
"""

import sys

from harness import CONTROL, TOP, Stuck, main, say, until
from harness.one_area import Site
from harness.plant import battery

NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {0} 1 0 0 0 0 1 1 0 20 1 1.1 0.9; {1} 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 {0} 0.001 0.002 0 2 0 0 0 0 1 -360 360; 1 {1} 0.0002 0.0003 0 5 0 0 0 0 1 -360 360];
mpc.bus_name = {{'Grid'; 'Works'; 'Depot'}};
"""


def check():
    prepare = lambda it: it.deliver("area", "network.m", NETWORK.format(2, 3))
    x = Site([battery("x", 1.5, 4, 3), battery("y", 0.1, 4, 3)], {0: 2.5}, prepare=prepare)
    devices = x.plant.devices_text()
    for name in "factory", "x", "y":
        devices = devices.replace(f"\n{name},2,", f"\n{name},3,")
    if CONTROL:
        lists = [devices]
    elif "--drop" in sys.argv:
        lists = [devices[: devices.index("\ny,") + 1]]
    else:
        lists = [devices, devices.replace("battery,1.5,", "battery,1.4,")]
    for revision, text in enumerate(lists, 1):
        if (answer := x.put("area", f"devices@{revision}.csv", text, 20))[0] != 200:
            raise Stuck(f"devices@{revision}.csv got {answer}")
    answer = x.put("area", "network@1.m", NETWORK.format(3, 2), 20)
    if answer[0] not in (200, 422):
        raise Stuck(f"the network got {answer}")
    if answer[0] == 422:
        say("The refusal asks for devices.csv with the new numbers:", answer[1])
        (TOP / "devices@9.csv").write_text(lists[-1])
        (TOP / "network@9.m").write_text(NETWORK.format(3, 2))
        x.run("deliver", "--config", "area/config.toml", "devices@9.csv", "network@9.m")
    x.read()
    until(lambda: x.has_summary("t"), 10)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    return answer[0] == 200, (
        f"the network got {answer[0]}; the result is {verdict}, with the line at {x.loading():.0%},"
        f" and /health {x.health('area')[0]}"
    )


main(check)
