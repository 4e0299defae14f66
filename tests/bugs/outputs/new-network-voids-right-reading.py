"""docs/area.md: the alarm `meter` is for a forecast that is far out, and each new schedule is then `unverifiable`.

Forecast and meter are both exact, and the meter is read at each period's end. Six minutes into a period the line to
a workshop of 0.8 MW is opened, and the operator delivers the new export of its network. The next schedule must pass.
--devices: the workshop leaves `devices.csv` instead. --control: the same opening comes as a row of `switching.csv`.
"""

import sys
import time

from harness import yard
from harness.plant import battery
from harness.script import CONTROL, Stuck, main

LINES = [(1, 2, 0.001, 0.002, 3), (2, 3, 0.001, 0.002, 2)]
WORKSHOP = [dict(id="workshop", kind="load", p_mw=0.8, bus=3)]


def check():
    x = yard.site([battery("store", 1, 4, 2)], lines=LINES, fixed=WORKSHOP)
    x.pass_gate(0)
    x.go_to(0, 5)
    x.read()
    x.pass_gate(1)
    x.go_to(0, 15 - 0.05)
    x.read()
    x.go_to(1, 6)
    time.sleep(2)
    if "meter" in x.status("area")["warnings"]:
        raise Stuck("the alarm came before the change")
    WORKSHOP.clear()
    file, text = "network.m", yard.network(LINES, open_lines=[1])
    if "--devices" in sys.argv:
        file, text = "devices.csv", x.plant.devices_text()
    if CONTROL:
        file, text = "switching.csv", "branch,closed\nbus:2-3,0\n"
    if (answer := x.ack("area", x.deliver("area", file, text)))[0] != 200:
        raise Stuck(f"{file} got {answer}")
    x.wait_for_summary()
    cycle = x.gate(2)
    verdict = x.verdict(cycle)
    return (
        verdict == "passed",
        f"after {file}, the result is {verdict}: {x.results('t')[cycle].detail}",
    )


main(check)
