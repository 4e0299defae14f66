"""docs/drills.md: while a majority of the replicas is healthy, a fault adds at most 2 s to a gate, and puts no healthy area on fallback.

Of five replicas, one follower loses its links to the other three followers, but keeps that to the leader. It goes on saying
that it serves, though it can get no payload onto a majority. An area that calls it gets a new forecast, and its summary
is saved 3 s or more later than usual. With --control the follower loses its link to the leader too, and its clients leave it.
"""

import time

from harness import CONTROL, Stuck, main
from harness.linked import Linked


def check():
    c = Linked(replicas=5, real=2)
    area = c.real[0]
    c.feed_for(c.first_start)
    c.start(area)
    c.wait_healthy()
    leader = c.leader()
    c.admin.home = c.members.index(leader)
    follower, *others = [n for n in c.members if n != leader]

    def summary_s():
        """From a new forecast to its summary."""
        before = c.view(area).status.last_version.number
        header, *lines = c.held(area, "profiles.csv").splitlines()
        change = lambda at, first, *rest: ",".join([at, f"{float(first) * 0.99:.6f}", *rest])
        began = time.monotonic()
        c.deliver(
            area, "profiles.csv", "\n".join([header, *(change(*it.split(",")) for it in lines), ""])
        )
        c.expect("a summary", lambda: c.view(area).status.last_version.number > before)
        took = time.monotonic() - began
        c.expect("the full summary", lambda: c.has_summary(area))
        return took

    # An area keeps to the last replica that served it.
    c.expect("a summary", lambda: c.has_summary(area))
    c.links.cut([area], [leader, *others])
    summary_s()
    time.sleep(1)
    c.links.heal()
    usual = min(summary_s() for _ in range(3))
    c.links.cut([follower], others + [leader] * CONTROL)
    time.sleep(6)
    says = c.ping(follower).serving, c.health(follower)[0]
    took = summary_s()
    if c.ping(leader).leader != leader:
        raise Stuck("the leader has changed")
    # On a busy machine, a slow summary alone shows nothing.
    return (
        took <= usual + 2 or not says[0],
        f"the summary took {took:.1f} s, and {usual:.1f} s with no fault. The follower's `serving` and /health were {says}",
    )


main(check)
