"""Neighbours that repeat two lost switches after a restore don't dispute their tie, whichever starts first.

`u` takes the plant, and reports that in `ties.csv`. `t` takes it back, which only its point shows, and that point then
turns invalid. The registry is restored from before both, and `t` starts first. With `--control`, `u` does. With `--second`, the
backup already has `u` as the feeder, by an earlier report.
"""

import sys
import time

from harness import CONTROL, main, until
from harness.iec104 import INVALID
from harness.room import Gateway
from harness.tied import Tied


def check():
    x = Tied()
    source = x.source()
    point = {10: ("tie", "hydro", True)}
    Gateway(x, "gateway", "t", "t", source, point, "interrogate_every_s = 2")
    x.start("t")
    x.start_areas("u")
    x.wait_for_summaries()
    tie = lambda: x.view("u").ties["hydro"]
    source.set(10, False)
    time.sleep(2)
    if "--second" in sys.argv:
        x.take_hydro("u")
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    time.sleep(2)
    x.take_hydro("u")
    time.sleep(2)
    source.set(10, True)
    x.expect("the closing", lambda: tie().feeder == "t")
    time.sleep(8)
    source.set(10, True, INVALID)
    time.sleep(8)

    x.restore_all()
    x.start("gateway")
    for area in ["t", "u"][:: -1 if CONTROL else 1]:
        x.start_areas(area)
        time.sleep(8)
    is_agreed = lambda: (tie().feeder, tie().disputed) == ("t", False)
    return bool(
        until(is_agreed, 30)
    ), f"the registry has {tie().feeder}, disputed: {tie().disputed}"


main(check)
