"""A restart may cost time, never a right answer. Each store has its own charge.csv, and all are well charged.

The area is restarted in a period that counts on them. One routine file comes meanwhile, and none is lost. With --control it comes
after the start. --kill: no file comes during the stop, but one just before a kill. --burst: no fault at all; the sender writes and renames
each store's file in a loop (the control waits 50 ms). --paused: a pause of 0.3 s over two routine files.
"""

import signal
import sys
import time

from harness import CONTROL, iso, main
from harness.formats import charge_text
from harness.one_area import Site
from harness.plant import battery

KILL, BURST, PAUSED = (it in sys.argv for it in ("--kill", "--burst", "--paused"))


def check():
    names = "abcde"
    x = Site([battery(it, 0.4, 4, 3) for it in names], {0: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read_meter()

    def read(names, apart=0.1):
        for it in names:
            x.deliver(
                "area",
                "charge.csv",
                charge_text(iso(round(x.now(), 3)), {it: f"{x.plant.energy[it]:.6f}"}),
            )
            if apart:
                time.sleep(apart)

    read(names)
    time.sleep(3)
    before = x.loading()
    if BURST:
        for _ in range(10):
            read(names, 0.05 * CONTROL)
            time.sleep(2)
            if x.loading() > 1.001:
                break
    elif PAUSED:
        CONTROL or x.send("area", signal.SIGSTOP)
        read("ab", 0.15)
        x.send("area", signal.SIGCONT)
    elif KILL:
        read("a", 0.5)
        if not CONTROL:
            x.stop("area")
            x.start("area")
    else:
        x.stop("area", how=signal.SIGTERM)
        CONTROL or read("a")
        x.start("area")
        time.sleep(2)
        CONTROL and read("a")
    time.sleep(20)
    status = x.status("area")
    return x.loading() < 1.001, (
        f"the line was at {before:.0%}, and is at {x.loading():.0%}; it tells {x.table('now.csv')}; alarm {status['alarm']}; warnings {status['warnings']}"
    )


main(check)
