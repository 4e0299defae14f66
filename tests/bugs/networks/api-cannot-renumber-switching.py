"""Over the API, a network that trades two bus numbers can't enter beside a `switching.csv` that names a branch by its buses.

docs/networks.md says to send the list with the new numbers first. The control uses the folder, network first.
"""

import time

from harness import CONTROL, main, yard
from harness.plant import battery

LINES = [(1, 2, 0.001, 0.002, 2), (2, 3, 0.003, 0.002, 1), (2, 4, 0.002, 0.001, 1.5)]
TRADED = [LINES[0], (2, 4, *LINES[1][2:]), (2, 3, *LINES[2][2:])]


def check():
    x = yard.site([battery("a", 2, 4, 3)], lines=LINES)
    answers = [x.put("area", "switching.csv", "branch,closed\nbus:2-3,0\n", 20)]
    files = [("network.m", yard.network(TRADED)), ("switching.csv", "branch,closed\nbus:2-4,0\n")]
    if CONTROL:
        for it in files:
            x.deliver("area", *it)
            time.sleep(2)
    answers += [x.put("area", *it, 20) for it in reversed(files)]
    return all(it[0] == 200 for it in answers), f"the PUTs answered {answers}"


main(check)
