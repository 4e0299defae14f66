"""After an override both neighbours run, and the lost switch is repeated at once. How long has `t` no outputs?

--open: the gate is open. --short: it is, but u's forecast is too short for a summary. --control: no switch is lost.
"""

import time
from sys import argv

from harness import CONTROL, main
from harness.tied import Tied


def check():
    x = Tied(short_sighted=["t", "u"] if "--short" in argv else ())
    x.start_areas("t", "u")
    x.pass_two_gates()
    x.jump_to(x.first + 10)
    if "--short" not in argv and "--open" not in argv:
        x.stop("scheduler")
        x.close()
    time.sleep(3)
    if not CONTROL:
        x.stop(3)
        x.leader()
    x.take_hydro("u")
    x.expect("safe outputs", lambda: 0 < x.load("running.csv") < 1.02)
    x.stop(1, 2, 3)
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "flooded")
    seen = []
    for _ in range(600):
        seen.append(x.load("running.csv"))
        time.sleep(0.05)
    bare, over = seen.count(0) / 20, sum(it > 1.02 for it in seen) / 20
    return (
        bare < 10 and over < 3,
        f"of 30 s, {bare} with no outputs (line at 125%), {over} unsafe; feeder {x.view('t').ties['hydro'].feeder}; {x.health('t')}",
    )


main(check)
