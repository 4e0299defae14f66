"""The state's disk is full when new input arrives, so that no proof can be saved. The outputs are on another disk."""

import json
import os
import time

from harness import CONTROL, TOP, http, main, until
from harness.deployed import Deployed
from harness.mounts import fill, small_disk

A = "a001"


def check():
    c = Deployed()
    state, config = TOP / A / "state", TOP / A / "config.toml"
    small_disk(state, "40m")
    config.write_text('outputs = "outputs"\n' + config.read_text())
    c.go_live(["scheduler-1"])
    c.result(A, c.gate())
    c.wait_for_summaries()
    if not CONTROL:
        filler = fill(state)
        os.truncate(filler, filler.stat().st_size - 30_000)
    c.deliver(A, "outages.csv", "id\nbattery2\n")
    time.sleep(2)
    if until(lambda: c.has_summary(A) or c.health(A)[0] == 503, 30):
        return True, f"it has a summary, or says why not: /health is {c.health(A)}"
    status = json.loads(http(c.api[A], "/status", c.token(A))[1])
    return False, (
        f"no summary for 30 s, and the log says {c.log(A).splitlines()[-1].split(': ')[-1]!r}, but /health is 200, "
        f"fault is {status['fault']} and uncertified is {status['uncertified']}"
    )


main(check)
