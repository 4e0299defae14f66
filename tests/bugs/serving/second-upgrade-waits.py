"""An upgrade is taken back with the earlier release's backup, as the manual allows, after a replica was replaced. Later it is done again.

The changelog's step 5 must bring the cluster back. It needs $OLD_FLEXGATE. --control replaces no replica.
"""

import os
import time

from harness import CONTROL, FLEXGATE, Stuck, main, processes, until
from harness.linked import Linked


def check():
    if "OLD_FLEXGATE" not in os.environ:
        raise Stuck("set OLD_FLEXGATE to the program of 0e0760a")
    old = processes.FLEXGATE = os.environ["OLD_FLEXGATE"]
    c = Linked(replicas=3, spare=1)
    c.flexgate("admin", "back-up", c.state(c.leader()), "backup")

    def upgrade():
        c.stop_all()
        processes.FLEXGATE = FLEXGATE
        c.start(*c.members)
        return until(lambda: all(map(c.is_healthy, c.members)), 15)

    if not upgrade():
        raise Stuck("the first upgrade failed")
    if not CONTROL:
        c.stop(3)
        c.flexgate("admin", "remove-replica", 3)
        c.start(4)
        c.flexgate("admin", "add-replica", 4, c.address(4))
    time.sleep(1)
    c.stop_all()
    processes.FLEXGATE = old
    for n in c.members:
        c.wipe(n)
        c.flexgate("admin", "restore", "backup", c.state(n))
    c.start(*c.members)
    c.wait_healthy()
    serves = bool(upgrade())
    return serves, "the second upgrade " + ("serves" if serves else "waits: " + c.log(1)[-200:])


main(check)
