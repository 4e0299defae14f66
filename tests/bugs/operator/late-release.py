"""`admin release` times out across a cut and is repeated. The area is then held again.

The cut heals, and the first copy of the order arrives. Is the area still held?
The control drops the bytes that the cut held up.
"""

import time

from lib import CONTROL, Exchange, Stuck, main, records, say


def trial():
    x = Exchange(linked=True)
    x.go_live()
    x.cycle()
    x.must("admin", "hold", "a002", "--note", "protection tests")
    x.healthy(1, 2, 3)
    leader = x.leader(1, 2, 3)
    follower = leader % 3 + 1
    link = x.links[follower, leader]
    link.cut = True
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
        quiet=False,
    )
    x.must(
        "admin",
        "release",
        "a002",
        "--note",
        "tests are over",
        "--config",
        x.only(leader),
        quiet=False,
    )
    x.must(
        "admin",
        "hold",
        "a002",
        "--note",
        "more tests, people on the line",
        "--config",
        x.only(leader),
        quiet=False,
    )
    time.sleep(10)
    if x.status_of("a002").standing != records.STANDING_HELD:
        raise Stuck("the hold didn't stand even before the cut healed")
    if CONTROL:
        link.reset()
    link.rate, link.cut = 1e4, False
    time.sleep(2)
    link.rate = None
    cycle, _ = x.cycle("a001")
    for event in x.timeline("a002"):
        if event.kind == records.EVENT_KIND_STANDING:
            say(" ", event.revision, event.at, event.detail)
    basis = x.admin.setpoints("a002", cycle).basis
    if x.status_of("a002").standing == records.STANDING_HELD:
        return True, "the area is still held"
    return (
        False,
        f"an earlier release undid the acknowledged hold, and schedule {cycle} has a002 under version {basis.summary.version}",
    )


main(trial)
