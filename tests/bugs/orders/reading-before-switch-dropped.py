"""The meter is read, a tie switches a second later, and the switch's report arrives before the reading does.

All clocks are right. --control delivers the same two files in the other order.
"""

import time

from harness import CONTROL, Cluster, expect, main


def check():
    cluster = Cluster()
    cluster.go_live(read_at=time.time() - 20 * 60)
    old, new = cluster.areas
    cluster.declare(new, 1.0, at=time.time() - 900)
    read_at = time.time() - 2
    if CONTROL:
        cluster.declare(new, 3.0, at=read_at)
    cluster.switch(old, "t001", new, read_at + 1)
    expect("the switch", lambda: cluster.view(new).ties["t001"].feeder == new, 40)
    time.sleep(1)
    if not CONTROL:
        cluster.meter(new, 3.0, at=read_at)
    time.sleep(3)
    status = cluster.status(new)
    cluster.flexgate("admin", "hold", new, "--note", "any cause of a fallback")
    published = cluster.setpoint(new, cluster.gate())
    line = (
        f"the last reading was 3.0 MW, and a section of over 0.5 MW has come since; the schedule holds it at {published:.2f} MW; "
        f"refused {status['refused']}, warnings {status['warnings']}"
    )
    return published > 3.3, line


main(check)
