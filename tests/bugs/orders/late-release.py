"""`admin release` times out across a cut and is repeated. The area is then held again.

The cut heals, and the first copy of the order arrives. Is the area still held?
The control drops the bytes that the cut held up.
"""

import time

from harness import CONTROL, Stuck, main, records, say
from harness.upkeep import Upkeep


def check():
    x = Upkeep(linked=True)
    x.go_live()
    x.play_cycle()
    x.flexgate("admin", "hold", "a002", "--note", "protection tests")
    x.healthy(1, 2, 3)
    leader = x.leader()
    follower = leader % 3 + 1
    link = [(follower, leader)]
    x.links.set(link, out=False, back=False)
    x.run(
        "admin",
        "release",
        "a002",
        "--note",
        "tests are over",
        "--config",
        x.only(follower),
        "--timeout",
        1,
    )
    x.flexgate("admin", "release", "a002", "--note", "tests are over", "--config", x.only(leader))
    x.flexgate(
        "admin",
        "hold",
        "a002",
        "--note",
        "more tests, people on the line",
        "--config",
        x.only(leader),
    )
    time.sleep(10)
    if x.status_of("a002").standing != records.STANDING_HELD:
        raise Stuck("the hold didn't stand even before the cut healed")
    if CONTROL:
        x.links.set(link, reset=True)
        time.sleep(0.1)
    x.links.set(link, out=True, back=True, rate=1e4)
    time.sleep(2)
    x.links.heal()
    cycle, _ = x.play_cycle("a001")
    for event in x.admin.timeline("a002", cycle):
        if event.kind == records.EVENT_KIND_STANDING:
            say(" ", event.revision, event.at, event.detail)
    basis = x.admin.setpoints("a002", cycle).basis
    if x.status_of("a002").standing == records.STANDING_HELD:
        return True, "the area is still held"
    return (
        False,
        f"an earlier release undid the acknowledged hold, and schedule {cycle} has a002 under version {basis.summary.version}",
    )


main(check)
