"""B4, B11. An override loses a switch that `t` never heard of. `u` is down, and its standby, which missed the switch, starts.
The standby confirms nothing, but `u` is never silent, so `t` keeps outputs for the old feeder. --control: the standby stays down.
"""

import time
from signal import SIGCONT, SIGSTOP

from harness import CONTROL, main, say, until
from harness.tied import Tied


def check():
    x = Tied()
    x.start_with_spare()
    x.pass_two_gates()
    x.jump_to(x.first + 10)
    x.stop("scheduler")
    x.close()
    time.sleep(3)
    x.expect("outputs that need the hydro plant", lambda: x.load("running.csv") > 1.02)
    x.stop("spare")
    x.send("t", SIGSTOP)
    x.stop(*x.members)
    x.start(*x.members)
    x.leader()
    x.stop(3)
    x.leader()
    x.take_hydro("u")
    x.stop(1, 2, 3, "u")
    x.send("t", SIGCONT)
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "flooded")
    x.leader()
    if not CONTROL:
        x.start_areas("spare")
    is_safe = until(lambda: x.load("running.csv") < 1.02, 110)
    say(x.view("t").status.findings, x.health("spare"))
    return bool(is_safe), f"line at {x.load('running.csv'):.0%}; {x.health('t')}"


main(check)
