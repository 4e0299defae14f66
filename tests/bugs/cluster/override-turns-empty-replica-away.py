"""An upgrade with one disk of three lost needs no `force-join`.

Under 0.2.0, replica 1 sleeps while 4 replaces 2. All then stop for the upgrade, and 3 loses its disk.
It needs $OLDER_FLEXGATE, the program of 0e0760a. With `--control` replica 3 keeps its disk.
"""

import os
import signal

from harness import CONTROL, FLEXGATE, Stuck, main, processes, until
from harness.study import Study


def check():
    if "OLDER_FLEXGATE" not in os.environ:
        raise Stuck("set OLDER_FLEXGATE to the program of 0e0760a")
    processes.FLEXGATE = os.path.abspath(os.environ["OLDER_FLEXGATE"])
    x = Study(areas=0, spare=1)
    x.gate()
    x.stop(1)
    x.configure_replica(4, [1, 2, 3, 4])
    x.start(4)
    for order in ("add-replica", 4, x.address(4)), ("remove-replica", 2):
        x.expect(order[0], lambda: not x.flexgate("admin", *order, check=False).returncode)
    x.wipe(2)
    x.members = [1, 3, 4]
    x.leader()
    x.gate()
    x.stop_all(signal.SIGTERM)

    if not CONTROL:
        x.wipe(3)
    processes.FLEXGATE = FLEXGATE
    for n in x.members:
        x.configure_replica(n, x.members)
    x.start(*x.members)
    if not until(lambda: x.ping(4).serving, 45):
        return False, f"after 45 s replica 4 still waits: {x.health(4)[1]}"
    lost = x.unreadable()
    return not lost, f"they serve, and {len(lost)} schedules are lost"


main(check)
