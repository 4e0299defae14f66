#!/usr/bin/env python3
"""A plant whose clock is 60 s fast reads its meter, and seconds later reports a switch, both by that clock.

The reading is dated before the switch, so it holds the section. --control makes the clock right.
"""

import time

from lib import CONTROL, Cluster, expect, main


def check():
    fast_s = 0 if CONTROL else 60
    cluster = Cluster()
    cluster.go_live()
    old, new = cluster.areas
    cluster.declare(new, 1.0, at=time.time())
    cluster.declare(old, 3.0, at=time.time() + fast_s)
    time.sleep(3)
    cluster.switch(old, "t001", new, at=time.time() + fast_s)
    expect("the switch", lambda: cluster.view(old).ties["t001"].feeder == new)
    cluster.wait_for_summaries()
    # Held, so that the schedule shows both fallbacks. Any other cause of a fallback does as well.
    for area in cluster.areas:
        cluster.flexgate("admin", "hold", area, "--note", "show the fallback")
    cycle = cluster.gate()
    gave, took = 3.0 - cluster.setpoint(old, cycle), cluster.setpoint(new, cycle) - 1.0
    line = (
        f"the meters read 3 + 1 MW before the switch; the schedule takes {gave:.3f} MW off the old feeder "
        f"and adds {took:.3f} MW to the new one, {4 - gave + took:.3f} MW in all"
    )
    return abs(gave - took) < 0.25 * abs(took), line


main(check)
