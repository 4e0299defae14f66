"""One input file never finishes being read, and then the operator delivers a good one and takes a device out.

The file is a network of 3 MB, within every stated limit. With --fifo it is a named pipe called switching@900.csv, with a marker.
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
    told = lambda: [row["id"] for row in c.now_rows(A) if float(row["p_mw"])]
    device = expect("an output for a device", told, 5)[0]
    folder = TOP / A / "input"
    good = c.held(A, "network.m")
    if "--fifo" in sys.argv:
        if not CONTROL:
            os.mkfifo(folder / "switching@900.csv")
            (folder / "switching@900.csv.ready").touch()
        time.sleep(2)
        c.deliver(A, "switching.csv", "branch,closed\n", 900)
    else:
        note = "see above" if CONTROL else "see (above"
        c.deliver(A, "network.m", good + "x = [1 1];\n" + f"y = x(1 ... {note}\n);\n" * 120_000)
        time.sleep(2)
        c.deliver(A, "network.m", good)
    outage = c.deliver(A, "outages.csv", f"id\n{device}\n")
    # A file that is still refused withdraws the outputs too, and that must not pass for the outage.
    if until(lambda: device not in told() and not c.status(A)["refused"], 30):
        assert c.ack(A, outage)[0] == 200
        return True, f"{device} is no longer told anything, and {len(told())} others are"
    report = c.result(A, c.gate())
    return False, (
        f"30 s after its outage {device} is still commanded; the next schedule got "
        f"{'a' if report else 'NO'} result in 20 s, and /health is {c.health(A)[0]}"
    )


main(check)
