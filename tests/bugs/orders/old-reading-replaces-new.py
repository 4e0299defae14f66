"""A sender's retry delivers a meter reading of 90 minutes ago again, after a newer one. --control leaves out the retry."""

import time

from harness import CONTROL, Cluster, main


def check():
    cluster = Cluster(with_ties=False, first_start=(int(time.time()) // 900 + 1) * 900)
    cluster.go_live(read_at=time.time() - 95 * 60)
    area, long_ago = cluster.areas[0], time.time() - 90 * 60
    cluster.declare(area, 0.4, at=long_ago)
    cluster.declare(area, 3.0, at=time.time())
    if not CONTROL:
        cluster.meter(area, 0.4, at=long_ago)
    time.sleep(3)
    status = cluster.status(area)
    cluster.flexgate("admin", "hold", area, "--note", "any cause of a fallback")
    published = cluster.setpoint(area, cluster.gate())
    return abs(published - 3.0) < 0.01, (
        f"the latest reading is 3.0 MW, and the schedule holds it at {published:.2f} MW; "
        f"refused {status['refused']}, warnings {status['warnings']}"
    )


main(check)
