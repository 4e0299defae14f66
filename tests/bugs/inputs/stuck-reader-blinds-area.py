"""One input file never finishes being read, and then the operator delivers a good one and takes a battery out.

The file is a network of 3 MB, within every stated limit. With --fifo it is a named pipe called switching.csv.
"""

import os
import sys
import time

from harness import CONTROL, TOP, expect, main, until
from harness.deployed import Deployed

A = "a001"


def check():
    c = Deployed()
    c.go_live(["scheduler-1"])
    first = c.gate()
    expect("outputs", lambda: c.result(A, first) and c.now_rows(A), 40)
    c.wait_for_summaries()
    is_told = lambda: any(row["id"] == "battery2" and float(row["p_mw"]) for row in c.now_rows(A))
    expect("an output for the battery", is_told, 5)
    folder = TOP / A / "input"
    good = c.held(A, "network.m")
    if "--fifo" in sys.argv:
        if not CONTROL:
            os.mkfifo(folder / "switching.csv")
        time.sleep(2)
        c.deliver(A, "switching.csv", "branch,closed\n")
    else:
        note = "see above" if CONTROL else "see (above"
        c.deliver(A, "network.m", good + "x = [1 1];\n" + f"y = x(1 ... {note}\n);\n" * 120_000)
        time.sleep(2)
        c.deliver(A, "network.m", good)
    c.deliver(A, "outages.csv", "id\nbattery2\n")
    if until(lambda: not is_told(), 30):
        return True, "the outage was noticed, and the battery is no longer told anything"
    report = c.result(A, c.gate())
    return False, (
        f"30 s after its outage battery2 is still commanded; the next schedule got "
        f"{'a' if report else 'NO'} result in 20 s, and /health is {c.health(A)[0]}"
    )


main(check)
