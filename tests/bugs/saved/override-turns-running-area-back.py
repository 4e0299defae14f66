"""B4, B11: an override loses a switch that `u` reported, and `u` is down. `t` runs on, and had heeded it.

--control: the disk that is left has the switch.
"""

import time

from harness import CONTROL, TOP, main, until
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.pass_two_gates()
    x.jump_to(x.first + 10)
    # It can then make no summary, whose refusal would stop its outputs.
    lines = (TOP / "t/input/profiles.csv").read_text().splitlines(True)
    x.deliver("t", "profiles.csv", "".join(lines[:5]))
    x.expect("the withdrawal", lambda: not x.has_summary("t"))
    time.sleep(3)

    def is_overloaded():
        return x.load("running.csv") > 1.02

    x.expect("outputs that need the hydro plant", is_overloaded)
    if not CONTROL:
        x.stop(3)
        x.leader()
    x.take_hydro("u")
    x.expect("safe outputs", lambda: 0 < x.load("running.csv") < 1.02)
    x.stop(1, 2, 3, "u")
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "flooded")
    x.leader()
    return not until(is_overloaded, 25), f"line at {x.load('running.csv'):.0%}"


main(check)
