"""No fault: a document that has its marker is taken, however it was written.

The routine export, with an outage that has been there once before and an unchanged case, is copied into the running schedulers' folders by `cp export/* input/`.
The next schedule must have the outage. With `--control` only `outages.csv` is copied so.
With `--plain` the export has no numbers. Both schedulers must then name `flexgate deliver`, and that must put the outage in force.
"""

import sys
import time

from harness import CONTROL, main
from harness.two_lines import CASE, NO_OUTAGES, TwoLines

IS_PLAIN = "--plain" in sys.argv


def check():
    c = TwoLines()
    for name in c.schedulers:
        c.deliver(name, "outages.csv", NO_OUTAGES)
    for text in NO_OUTAGES + "branch,2,,\n", NO_OUTAGES:
        time.sleep(3)
        for name in c.schedulers:
            c.deliver(name, "outages.csv", text)
    time.sleep(8)
    files = {} if CONTROL else {"interfaces.csv": "area,bus\na001,2\n", "transmission.m": CASE}
    c.copy_export(files | {"outages.csv": NO_OUTAGES + "branch,2,,\n"}, IS_PLAIN)
    time.sleep(6)
    if IS_PLAIN:
        health = [c.health(it) for it in c.schedulers]
        if not all("flexgate deliver FOLDER/outages.csv" in it[1] for it in health):
            return False, f"/health: {health}"
        c.flexgate("deliver", "scheduler-1/input/outages.csv")
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
