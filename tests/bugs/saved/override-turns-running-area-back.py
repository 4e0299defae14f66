"""B4, B11: an override loses a switch that `u` reported, and `u` is down. `t` runs on, and had heeded it.

--unheard: `t` was out of touch, and never heard of it. --control: the disk that is left has the switch.
"""

import time
from signal import SIGCONT, SIGSTOP
from sys import argv

from harness import CONTROL, main, until
from harness.tied import Tied

UNHEARD = "--unheard" in argv


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.pass_two_gates()
    x.jump_to(x.first + 10)
    # While a gate is closed it offers no summary, whose refusal would stop its outputs.
    x.stop("scheduler")
    x.close()
    time.sleep(3)

    def is_overloaded():
        return x.load("running.csv") > 1.02

    x.expect("outputs that need the hydro plant", is_overloaded)
    if UNHEARD:
        x.send("t", SIGSTOP)
        x.stop(*x.members)  # Or the answer to its watch would wait for it.
        x.start(*x.members)
        x.leader()
    if not CONTROL:
        x.stop(3)
        x.leader()
    x.take_hydro("u")
    x.expect("safe outputs", lambda: UNHEARD or 0 < x.load("running.csv") < 1.02)
    x.stop(1, 2, 3, "u")
    x.send("t", SIGCONT)
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "flooded")
    x.leader()
    # A neighbour is found silent after a minute.
    is_safe = until(lambda: not is_overloaded(), 120) if UNHEARD else not until(is_overloaded, 25)
    return bool(is_safe), f"line at {x.load('running.csv'):.0%}"


main(check)
