"""Gates close an hour ahead (lead_s = 3600), and the schedulers come back from an outage of 30 to 45 minutes.

Every area is healthy. --control is the same outage with the default lead.
"""

import time

from harness import CONTROL, Cluster, expect, main, unix


def check():
    lead_s = 300 if CONTROL else 3600
    due = time.time() - 1800
    cluster = Cluster(
        first_start=int(due + lead_s) // 900 * 900, scheduler_config=f"[clock]\nlead_s = {lead_s}"
    )
    cluster.go_live([])
    cluster.start(*cluster.schedulers)
    expect("cycle 1 to end", lambda: cluster.ended(1), 40)
    time.sleep(8)
    later = [cluster.ended(number) for number in range(2, cluster.cycle().number)]
    open_s = [round(unix(it.cycle.closed_at) - unix(it.cycle.opened_at), 2) for it in later]
    on_fallback = [it.schedule.on_fallback for it in later]
    return (
        not later,
        f"after cycle 1, gates stood open for {open_s} s, and put {on_fallback} of 2 areas on fallback",
    )


main(check)
