"""Promise 8: a schedule has every delivery from before its gate, and no promise depends on clocks.

A scheduler is given an empty `outages.csv`. Five seconds later an administrator reads that version, and
follows it by `DeliverInputs` with the outage of line 2. Its clock is 30 s slow. In the control it is right.
"""

import time

from harness import CONTROL, Failed, Stuck, main
from harness.two_lines import NO_OUTAGES, TwoLines


def check():
    c = TwoLines()
    if c.put("scheduler-1", "outages.csv", NO_OUTAGES, 10)[0] != 200:
        raise Stuck("the first list was not taken")
    time.sleep(5)
    try:
        made = c.deliver_inputs(
            "outages.csv", NO_OUTAGES + "branch,2,,\n", time.time() - 30 * (not CONTROL)
        )
    except Failed as failed:
        if failed.kind in ("unknown", "unavailable") or CONTROL:
            raise
        return True, f"the delivery was not acknowledged: {failed}"
    time.sleep(3)
    cycle = c.gate()
    flows, file = c.first_flows(cycle), c.inputs().files["outages.csv"]
    return not flows.get("2"), (
        f"the outage of line 2 was acknowledged as version {made}. The schedule is from version "
        f"{c.ended(cycle).schedule.inputs}, whose outages.csv is by {file.by}. MW by line, each rated 50: {flows}. "
        f"/health: {[c.health(it)[0] for it in c.schedulers]}, alarms: {list(c.ping(1).scheduler_alarms)}"
    )


main(check)
