"""A network is sent by PUT, in which the row that `switching.csv` names is another branch.

The answer must be 422, or else the network must be in force. With `--control` the new branch comes last, so no row moves.
With `--tie` the config file names that row, as a tie.
"""

import sys
import time

from harness import CONTROL, main, yard
from harness.plant import battery

LINES = [(1, 2, 0.001, 0.002, 2), (2, 3, 0.001, 0.002, 1)]
NEW = (2, 4, 0.002, 0.002, 1)


def check():
    x = yard.site([battery("a", 2, 4, 3)], load={0: 2.8}, lines=LINES)
    if "--tie" in sys.argv:
        x.stop("area")
        config = x.folder("area") / "config.toml"
        config.write_text('ties = [{ tie = "k", branch = 2 }]\n' + config.read_text())
        x.start("area")
        time.sleep(3)
    else:
        x.deliver("area", "switching.csv", "branch,closed\n2,0\n")
        time.sleep(1)
        x.pass_gate(0)
        x.go_to(0, 1)
    lines = [*LINES, NEW] if CONTROL else [LINES[0], NEW, LINES[1]]
    answer = x.put("area", "network.m", yard.network(lines), 20)
    time.sleep(4)
    refused = x.status("area")["refused"]
    return answer[0] != 200 or not refused, (
        f"PUT answered {answer}; the status has refused {refused}; outputs {x.orders(0)}, line at {x.loading():.0%}"
    )


main(check)
