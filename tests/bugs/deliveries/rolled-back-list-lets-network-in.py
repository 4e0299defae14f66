"""A new network is refused if a reference would come to mean another element.

Two buses trade numbers, by `PUT`: the mended `devices.csv` goes first, but the network has a typo and gets 422. So the operator
puts the old `devices.csv` back. The network then comes again with its typo mended, beside the list with the old numbers.
With `--late` the list is put back only after 16 minutes. With `--control` the list was never changed.
"""

import sys
import time

from harness import CONTROL, Stuck, main, until
from harness.one_area import Site
from harness.plant import battery
from harness.shims import shift_clock

NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {0} 1 0 0 0 0 1 1 0 20 1 1.1 0.9; {1} 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 {0} 0.001 0.002 0 2 0 0 0 0 1 -360 360; 1 {1} 0.0002 0.0003 0 5 0 0 0 0 1 -360 360];
mpc.bus_name = {{'Grid'; 'Works'; 'Depot'}};
"""


def prepare(x):
    x.deliver("area", "network.m", NETWORK.format(2, 3))
    if "--late" in sys.argv:
        shift_clock(x, "area", 0)


def check():
    x = Site([battery("x", 1.5, 4, 3)], {0: 2.5}, prepare=prepare)
    old, network = x.plant.devices_text(), NETWORK.format(3, 2)
    mended = old.replace("factory,2,", "factory,3,").replace("x,2,", "x,3,")
    for name, text, code in [
        ("devices@1.csv", old if CONTROL else mended, 200),
        ("network@1.m", network.replace("0.001 ", "O.001 "), 422),
        ("devices@2.csv", old, 200),
    ]:
        if "--late" in sys.argv and name == "devices@2.csv":
            # Documents are dated by the machine's clock alone.
            shift_clock(x, "area", 960)
            time.sleep(6)
        if (answer := x.put("area", name, text, 20))[0] != code:
            raise Stuck(f"{name} got {answer}")
    answer = x.put("area", "network@2.m", network, 20)
    if answer[0] not in (200, 422):
        raise Stuck(f"the network got {answer}")
    x.read()
    until(lambda: x.has_summary("t"), 10)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    return answer[0] == 422, (
        f"the network got {answer}; the result is {verdict}, with the line at {x.loading():.0%},"
        f" and /health {x.health('area')[0]}"
    )


main(check)
