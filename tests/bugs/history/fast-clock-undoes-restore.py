"""Replica 1's clock is an hour fast when it gets a `force-join`. The clock is set right. Later a backup from before is restored everywhere.

The restored cluster serves and saves a version. Then one disk from before turns up, which "counts as an old one, and catches up".
--control keeps the clock right.
"""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=3, hands=1)
    subprocess.run(
        [
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-o",
            top / "shift.so",
            HERE.parent / "gate/shift_clock.c",
        ],
        check=True,
    )
    c.wait_healthy()
    c.flexgate("admin", "back-up", c.state(c.leader()), "backup")
    for n in c.members:
        c.kill(n)
    (top / "shift").write_bytes(struct.pack("l", 0 if control else 3600))
    c.environment = {1: {"LD_PRELOAD": str(top / "shift.so"), "SHIFT_FILE": str(top / "shift")}}
    c.start(1, 2)
    time.sleep(1)
    c.flexgate("admin", "force-join", c.address(1), "--note", "replica 3 is flooded")
    c.wait_healthy([1, 2])
    Hand(c, c.hands[0]).start()
    time.sleep(1)
    c.kill(1)
    c.environment = {}
    c.state(1).rename(top / "old")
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
    (top / "old").rename(c.state(1))
    c.start(1)
    for _ in range(20):
        time.sleep(0.5)
        c.start(*[n for n in c.members if c.running[n].poll() is not None])
    view = lambda n: until(lambda: c.admin.at(n, "Watch", C.WatchRequest(area=hand.area)), 5)
    versions = [
        it.status.last_version.number if (it := view(n)) else "no answer" for n in c.members
    ]
    return (
        versions == [1, 1, 1],
        f"the restored cluster acknowledged version 1; after one old disk returned, the replicas have {versions}",
    )


run_check(check)
