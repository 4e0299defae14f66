"""No fault: a higher revision replaces the last one whole, whenever its file was begun.

A draft of the next `outages.csv` is begun. Another list, with line 1 out, is delivered. The draft is finished, with line 2 out
instead, and renamed in while the schedulers are restarted. With `--control` the draft is begun after that delivery.
"""

import signal
import time

from harness import CONTROL, TOP, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    drafts = [TOP / it / "next.csv" for it in c.schedulers]
    for draft in [] if CONTROL else drafts:
        draft.write_text(NO_OUTAGES)
    time.sleep(3)
    for name in c.schedulers:
        c.deliver(name, "outages.csv", NO_OUTAGES + "branch,1,,\n", revision=1)
    time.sleep(6)
    for draft in drafts:
        draft.write_text(NO_OUTAGES + "branch,2,,\n")
    time.sleep(1)
    c.stop(*c.schedulers, how=signal.SIGTERM)
    for draft in drafts:
        draft.rename(draft.parent / "input/outages@2.csv")
        (draft.parent / "input/outages@2.csv.ready").touch()
    c.start(*c.schedulers)
    time.sleep(6)
    flows = c.first_flows(c.gate())
    return not flows.get("2"), f"MW by line: {flows}; alarms: {list(c.ping(1).scheduler_alarms)}"


main(check)
