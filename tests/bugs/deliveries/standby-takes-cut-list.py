"""The outage list is written in place on both machines. The standby's writer dies after the header, and leaves no marker. Half a second later
a meter reading comes, as at any time. Then the active machine fails.

A list that is edited in place may lose no row. `--control` leaves out only the meter reading.
"""

import time

from harness import CONTROL, main, say
from harness.pair import Pair
from harness.plant import battery


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Pair(stores, load={0: 3.0, 1: 3.0}, files={"outages.csv": "id\ny\n"})
    x.plant.out = {"y"}
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.show("at first")
    (x.folder("a") / "input/outages@7.csv").write_text("id\ny\n")
    (x.folder("a") / "input/outages@7.csv.ready").touch()
    time.sleep(1)
    (x.folder("b") / "input/outages@7.csv").write_text("id\n")
    time.sleep(0.6)
    if not CONTROL:
        x.read_meter()
    time.sleep(4)
    say("b's refusals:", x.status("b")["refused"])
    x.fail("a")
    x.wait_followed("b")
    x.read()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    holds, line = x.judge("b", 1, 2)
    return holds, f"the next schedule's result is {verdict}; {line}"


main(check)
