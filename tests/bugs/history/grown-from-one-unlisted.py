"""A cluster of one replica is grown to three by `add-replica`, which asks for no change to the first one's config.

That one later returns on a disk from before the growth. The other two are paused for 4 s as it starts. --control takes the copy after the growth.
"""

import shutil
import signal
import time
from contextlib import suppress

from harness import CONTROL, TOP, Failed, calls, main, until
from harness.hand import Hand
from harness.linked import Linked


def check():
    c = Linked(replicas=1, hands=1, spare=2)
    area = c.hands[0]
    hand = Hand(c, area).start()
    copy = lambda: shutil.copytree(c.state(1), TOP / "copy")
    if not CONTROL:
        copy()
    for n in 2, 3:
        c.start(n)
        c.flexgate("admin", "add-replica", n, c.address(n, "any"))
        c.members.append(n)
    if CONTROL:
        copy()
    hand.client.call("Submit", hand.submission())
    c.wait_healthy()
    c.wipe(1)
    c.wait_healthy([2, 3])
    shutil.copytree(TOP / "copy", c.state(1))
    for n in 2, 3:
        c.send(n, signal.SIGSTOP)
    c.start(1)
    seen, deadline = [], time.monotonic() + 4
    while time.monotonic() < deadline:
        with suppress(Failed):
            seen.append(
                c.admin.at(1, "Watch", calls.WatchRequest(area=area), 1).status.last_version.number
            )
        time.sleep(0.005)
    for n in 2, 3:
        c.send(n, signal.SIGCONT)
    starts = 0
    for _ in range(16):
        for n in c.members:
            if c.running[n].poll() is not None:
                starts += 1
                c.start(n)
        time.sleep(0.5)
    view = lambda n: until(lambda: c.admin.at(n, "Watch", calls.WatchRequest(area=area), 1), 2)
    end = [it.status.last_version.number if (it := view(n)) else None for n in c.members]
    return (
        set(seen + end) == {1},
        f"version 1 was acknowledged; replica 1 answered {seen.count(0)} of {len(seen)} reads with none; after {starts} exits the replicas are at {end}",
    )


main(check)
