"""Replica 3 of three dies and is removed and revoked. The cluster grows to five (1, 2, 4, 5, 6), saves a version and publishes.

Machine 3 boots again, and then two disks of five, 1 and 2, are lost. They start empty, with the configs that they always had. No link is cut.
--rollback: their configs are up to date, but their disks are from before the removal, and 4, 5 and 6 are paused for 8 s.
--wipe-paused: the wiped pair, with 4, 5 and 6 paused for those first seconds.
--control leaves machine 3 off.
"""

import shutil
import signal
import sys
import time
from contextlib import suppress

from harness import CONTROL, TOP, Failed, Stuck, calls, main, until
from harness.hand import Hand
from harness.linked import Linked

ROLLBACK = "--rollback" in sys.argv
PAUSED = ROLLBACK or "--wipe-paused" in sys.argv


def check():
    c = Linked(replicas=3, hands=1, spare=3)
    area, scheduler = c.hands[0], c.schedulers[0]
    hand = Hand(c, area).start()
    c.wait_healthy()
    for n in 1, 2:
        shutil.copytree(c.state(n), TOP / f"copy-{n}")
    c.stop(3)
    c.members = [1, 2]
    c.flexgate("admin", "remove-replica", 3)
    c.flexgate("admin", "revoke", "replica:3", "--ca", "ca", "--note", "machine lost")
    for n in 4, 5, 6:
        c.configure_replica(n, [1, 2, 4, 5, 6])
        c.start(n)
        c.flexgate("admin", "add-replica", n, c.address(n, "any"))
        c.members.append(n)
    hand.client.call("Submit", hand.submission())
    c.start(scheduler)
    c.gate()
    first = c.overview().last_ended.schedule.id[:8]
    c.stop(scheduler)
    c.wait_healthy()
    if not CONTROL:
        c.start(3)
        time.sleep(1)
    for n in 1, 2:
        c.wipe(n)
        if ROLLBACK:
            shutil.copytree(TOP / f"copy-{n}", c.state(n))
            c.configure_replica(n, c.members)
    for n in (4, 5, 6) * PAUSED:
        c.send(n, signal.SIGSTOP)
    c.start(1, 2)
    view = lambda n: c.admin.at(n, "Watch", calls.WatchRequest(area=area), 1)
    seen = [it.status.last_version.number for n in (1, 2) if (it := until(lambda: view(n), 4))]
    second = None
    if 0 in seen:
        c.admin.home, c.members = 0, [1, 2]
        c.configure(
            scheduler + "b",
            'folder = "../scheduler-1/input"\nstate = "state"\nthreads = 1\n',
            f"scheduler:{scheduler}b",
        )
        c.start(scheduler + "b")
        with suppress(Stuck, Failed):
            c.gate(15)
            second = c.admin.call(
                "ReadSetpoints", calls.ReadSetpointsRequest(area=area, cycle=1)
            ).schedule_id[:8]
    for n in (4, 5, 6) * PAUSED:
        c.send(n, signal.SIGCONT)
    exits = 0
    for _ in range(16):  # The service manager.
        time.sleep(0.5)
        ended = [n for n in (1, 2, 4, 5, 6) if c.running[n].poll() is not None]
        exits += len(ended)
        c.start(*ended)
    end = {
        n: it.status.last_version.number if (it := until(lambda: view(n), 2)) else None
        for n in (1, 2, 4, 5, 6)
    }
    return (
        0 not in seen + list(end.values()),
        f"version 1 and schedule {first} were acknowledged; replicas 1 and 2 answered with versions {seen} and schedule {second} for cycle 1; at the end {end}, after {exits} exits",
    )


main(check)
