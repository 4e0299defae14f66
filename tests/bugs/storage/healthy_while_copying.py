"""A replica that was paused says that it lacks nothing for as long as it is copying what it missed."""

import signal
import time

from lib import CONTROL, Cluster, main, say, until


def check():
    cluster = Cluster(replicas=3, areas=8, proxied=True)
    cluster.submit_all(each=1)
    cluster.caught_up()
    if not CONTROL:
        cluster.running[3].send_signal(signal.SIGSTOP)
        time.sleep(4)  # The others drop their connections to it.
    cluster.submit_all(each=12, size=400_000, at=[1, 2])
    cluster.gate(at=[1, 2])
    time.sleep(3)
    for other in (1, 2):  # Its site has a link of 16 Mbit/s to each of the others.
        cluster.links[3, other].rate = cluster.links[other, 3].rate = 2e6
    cluster.running[3].send_signal(signal.SIGCONT)
    until(lambda: cluster.ping(3).committed_index >= cluster.ping(1).committed_index, 30)
    time.sleep(2)  # Time enough to notice.

    began, wrong, worst = time.monotonic(), [], 0
    while time.monotonic() - began < 80:
        healthy, missing = cluster.is_healthy(3), cluster.ping(3).payloads_missing
        lacks = len(cluster.lacking(3))  # Looked at afterwards, so it lacked at least these.
        if not lacks:
            break
        if healthy or not missing:
            wrong.append(time.monotonic())
            worst = max(worst, lacks)
            say(
                f"/health {200 if healthy else 503}, payloads_missing {missing}, summaries not on its disk: {lacks}"
            )
        time.sleep(1)
    if wrong:
        return (
            False,
            f"replica 3 was healthy for {wrong[-1] - wrong[0] + 2:.0f} s while it lacked up to {worst} of {len(cluster.acknowledged)} acknowledged summaries",
        )
    return True, "replica 3 was never healthy while it lacked a summary"


main(check)
