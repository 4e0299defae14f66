#!/usr/bin/env python3
"""An area's meter reads 4.9 MW just after a section moved to it, under enrolled limits of 5. It dies, and the neighbour then reports the switch.

--control enrols limits of 10.
"""

import time

from lib import CONTROL, Cluster, expect, main


def check():
    cluster = Cluster()
    old, new = cluster.areas
    most = 10 if CONTROL else 5
    cluster.enrol(
        new, "--base", "2,0.5", "--section=t001=0.1,0", f"--p-mw=-20,{most}", "--q-mvar=-20,20"
    )
    cluster.feed()
    cluster.start(*cluster.schedulers, *cluster.areas)
    cluster.wait_for_summaries(old)
    switched_at = time.time() - 10
    cluster.declare(new, 4.9)
    cluster.stop(new)
    cluster.switch(old, "t001", new, switched_at)
    expect("the switch", lambda: cluster.view(new).ties["t001"].feeder == new)
    published = cluster.setpoint(new, cluster.gate())
    return (
        abs(published - 4.9) < 0.01,
        f"it was metered at 4.90 MW after the switch, and the schedule holds it at {published:.2f} MW",
    )


main(check)
