"""The archive keeps the proof of each scheduled summary, and no disk fails here.

The active machine saves a summary while its standby is paused, and goes off. The gate names that summary.
The standby takes over, and the first machine returns. With `--control` the standby isn't paused.
"""

import signal
import time

from harness import CONTROL, Stuck, main, until
from harness.pair import BOTH, Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3)])
    named = lambda: x.view("t").status.basis.summary.version
    first = named()
    if not CONTROL:
        x.send("b", signal.SIGSTOP)
    x.load[5] = 1.2
    x.forecast()
    x.expect("a new summary", lambda: named() > first and x.has_summary("t"))
    time.sleep(2)
    x.fail("a")
    x.send("b", signal.SIGSTOP)
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck(f"cycle {cycle} names no summary")
    x.send("b", signal.SIGCONT)
    result = x.verdict(cycle)
    x.boot("a")
    x.wait_in_step("a")
    have = lambda: [it for it in BOTH if (x.folder(it) / f"archive/cycle-{cycle}.proof").exists()]
    holds = bool(until(have, 15))
    return holds, f"the result is {result}, and the archives of {have()} have the proof"


main(check)
