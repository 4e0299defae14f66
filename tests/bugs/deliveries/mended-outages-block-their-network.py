"""To renumber in the folder, deliver the network first, and then the mended lists. They come into force together.

The new network has other numbers for its buses. `outages.csv`, which names a bus's load, and `devices.csv` follow it, a second
apart. With `--control` those two come in the other order.
"""

import time

from harness import CONTROL, Stuck, main, say, until
from harness.one_area import Site
from harness.plant import battery

NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; {0} 1 0 0 0 0 1 1 0 20 1 1.1 0.9; {1} 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9; {2} 1 0.3 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 {0} 0.001 0.002 0 2 0 0 0 0 1 -360 360; {0} {1} 0.0001 0.0002 0 2 0 0 0 0 1 -360 360; {0} {2} 0.0002 0.0003 0 1 0 0 0 0 1 -360 360];
mpc.bus_name = {{'Grid'; 'Works'; 'Mill'; 'Farm'}};
"""


def check():
    prepare = lambda it: it.deliver("area", "network.m", NETWORK.format(2, 3, 4))
    x = Site([battery("x", 1.5, 4, 3)], prepare=prepare)
    if (answer := x.ack("area", x.deliver("area", "outages.csv", "id\nbus:3\n")))[0] != 200:
        raise Stuck(f"outages.csv got {answer}")
    devices = x.plant.devices_text().replace("factory,2,", "factory,3,").replace("x,2,", "x,3,")
    lists = [("outages.csv", "id\nbus:4\n"), ("devices.csv", devices)]
    names = []
    for file, text in [
        ("network.m", NETWORK.format(3, 4, 5)),
        *(lists[::-1] if CONTROL else lists),
    ]:
        names.append(x.deliver("area", file, text))
        time.sleep(1)
    until(lambda: all(x.ack("area", it)[0] == 200 for it in names) and x.has_summary("t"), 15)
    answers = {name: x.ack("area", name) for name in names}
    say(*(f"{name}: {code} {text}\n" for name, (code, text) in answers.items()))
    has_summary = x.has_summary("t")
    return has_summary and all(it[0] == 200 for it in answers.values()), (
        f"the answers are {[it[0] for it in answers.values()]}, and the area has {'a' if has_summary else 'no'} summary"
    )


main(check)
