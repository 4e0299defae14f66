"""For one second a scheduler can open no file, and a good outages.csv arrives in that second. Then all is well again."""

import resource
import time

from harness import CONTROL, TOP, Stuck, main, rows
from harness.deployed import Deployed

S = "scheduler-1"


def check():
    c = Deployed()
    c.go_live([S])
    c.outputs(S, c.gate())
    pid = c.running[S].pid
    usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    if not CONTROL:
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, usual[1]))
    c.deliver(S, "outages.csv", "element,row,from,until\ngenerator,3,,\n")
    time.sleep(1)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
    time.sleep(15)
    c.feed()
    c.wait_for_summaries()
    if not c.outputs(S, c.gate()):
        raise Stuck("the scheduler wrote no outputs")
    table = rows(TOP / S / "outputs/generators.csv")
    mw = max((abs(float(row["p_mw"])) for row in table if row["generator"] == "3"), default=0)
    status, cause = c.health(S)
    return mw <= 1e-3, (
        f"15 s after the fault ended, generator 3, which outages.csv has out, is scheduled for {mw:.2f} MW; "
        f"/health says {status} {cause.split('/')[-1]}"
    )


main(check)
