"""No fault: "A file that is edited in place may add and change rows."

The routine export, with an outage that has been there once before and an unchanged case, is copied into the running schedulers' folders by `cp export/* input/`.
The next schedule must have the outage. With `--control` only `outages.csv` is copied so.
"""

import shutil
import subprocess
import time

from harness import CONTROL, TOP, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    for name in c.schedulers:
        c.deliver(name, "outages.csv", NO_OUTAGES)
    for text in NO_OUTAGES + "branch,2,,\n", NO_OUTAGES:
        time.sleep(3)
        for name in c.schedulers:
            c.deliver(name, "outages.csv", text)
    time.sleep(8)
    export = shutil.copytree(TOP / c.schedulers[0] / "input", TOP / "export")
    (export / "outages.csv").write_text(NO_OUTAGES + "branch,2,,\n")
    files = sorted(export.glob("outages.csv" if CONTROL else "*"))
    for name in c.schedulers:
        subprocess.run(["cp", *files, TOP / name / "input"], check=True)
    time.sleep(6)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
