"""B4, B11, docs/operations.md: after a restore, "an area with a tie has no outputs until its neighbour runs too".

The backup holds passed schedules that are still in force. The forecast is too short for a summary, so the registry
has none to refuse. --full: it is long enough. --control: the tie never switches.
"""

import time
from sys import argv

from harness import CONTROL, main
from harness.formats import rows_if_any
from harness.tied import Tied


def check():
    x = Tied(short_sighted=() if "--full" in argv else ["t"])
    x.start_areas("t", "u")
    x.pass_two_gates()
    x.jump_to(x.first + 610)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    if not CONTROL:
        x.take_hydro("u")
    x.restore_all()
    x.start_areas("t")
    x.expect("the area", lambda: x.view("t").status.incarnation > 1)
    end = time.monotonic() + 16
    while time.monotonic() < end:
        if (load := x.load("now.csv", has_hydro=CONTROL)) > 1.02:
            return False, f"line at {load:.0%}"
        time.sleep(0.005)  # A refused summary soon withdraws them.
    x.start_areas("u")
    x.expect("its outputs", lambda: rows_if_any(x.state("t") / "outputs/now.csv"))
    load = x.load("now.csv", has_hydro=CONTROL)
    return load < 1.02, f"it waits for its neighbour, and then has its line at {load:.0%}"


main(check)
