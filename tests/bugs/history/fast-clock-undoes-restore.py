"""Replica 1's clock is an hour fast when it gets a `force-join`. The clock is set right. Later a backup from before is restored everywhere.

The restored cluster serves and saves a version. Then one disk from before turns up, which "counts as an old one, and catches up".
--control keeps the clock right.
"""

import time

from harness import CONTROL, TOP, calls, main, until
from harness.hand import Hand
from harness.linked import Linked
from harness.shims import shift_clock


def check():
    c = Linked(replicas=3, hands=1)
    c.wait_healthy()
    c.flexgate("admin", "back-up", c.state(c.leader()), "backup")
    for n in c.members:
        c.stop(n)
    shift_clock(c, 1, 0 if CONTROL else 3600)
    c.start(1, 2)
    time.sleep(1)
    c.flexgate("admin", "force-join", c.address(1), "--note", "replica 3 is flooded")
    c.wait_healthy([1, 2])
    Hand(c, c.hands[0]).start()
    time.sleep(1)
    c.stop(1)
    c.environment = {}
    c.state(1).rename(TOP / "old")
    time.sleep(4)
    for n in c.members:
        c.wipe(n)
        c.flexgate("admin", "restore", "backup", c.state(n))
    c.start(*c.members)
    c.wait_healthy()
    hand = Hand(c, c.hands[0]).start()
    hand.client.call("Submit", hand.submission())
    c.wipe(1)
    c.wait_healthy([2, 3])
    (TOP / "old").rename(c.state(1))
    c.start(1)
    for _ in range(20):
        time.sleep(0.5)
        c.start(*[n for n in c.members if c.running[n].poll() is not None])
    view = lambda n: until(lambda: c.admin.at(n, "Watch", calls.WatchRequest(area=hand.area)), 5)
    versions = [
        it.status.last_version.number if (it := view(n)) else "no answer" for n in c.members
    ]
    return (
        versions == [1, 1, 1],
        f"the restored cluster acknowledged version 1; after one old disk returned, the replicas have {versions}",
    )


main(check)
