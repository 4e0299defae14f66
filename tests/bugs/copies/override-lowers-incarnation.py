"""After `force-join` an area's incarnation goes back, so a control system that follows the highest ignores it.

Replica 3 is down while a pool's area is handed over five times. The other two disks are then lost, and the administrator
takes docs/registry.md's steps: `force-join`, and a restart of the areas. The control system follows docs/pool.md, which lets
it forget its numbers "only when the registry has been restored from a backup". It must get the next cycle's outputs.
In the control replica 3 stays up until the loss.
"""

import time
from signal import SIGTERM

from harness import CONTROL, main, unix, until
from harness.pool import Follower, Pool

AREA = "a001"


def check():
    x = Pool(2, 1, buses="30", generate=["--mix=plain"])
    own = lambda: x.state_of()["areas"].get(AREA, {})
    x.start(*x.machines)
    x.settle()
    follower = Follower(x)
    x.cycle_passes()
    x.expect("outputs", lambda: follower.rows.get(AREA))
    time.sleep(2)
    if not CONTROL:
        x.stop(3)
        x.leader()
    for _ in range(5):
        x.pool("m1", "move", AREA, own()["standby"])
        x.settle()
    x.expect("the follower", lambda: follower.highest[AREA] == own()["incarnation"])
    time.sleep(2)

    x.stop(1, 2, 3)
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "site A is flooded")
    x.leader()
    x.stop(*x.machines, how=SIGTERM)
    x.start(*x.machines)
    x.settle()
    x.read_all()
    x.settle()
    start = unix(x.cycle().start)
    cycle = x.cycle_passes()
    has_rows = lambda it: any(unix(row["time"]) == start for row in it.rows.get(AREA, []))
    fresh = Follower(x)
    x.expect("its outputs", lambda: has_rows(fresh))
    holds = until(lambda: has_rows(follower), 10)
    return bool(holds) and not follower.breaches, (
        f"the area runs as incarnation {own()['incarnation']}, and {follower.highest[AREA]} has been "
        f"seen. The control system has the rows of cycle {cycle}: {bool(holds)}. "
        f"The area's trouble is {own()['trouble']!r}. {sorted(set(follower.breaches))}"
    )


main(check)
