"""docs/registry.md: after `force-join`, each area takes an incarnation above any that its `state` names. Control systems must
forget the highest only "if an area has lost that too, at every copy". Promise 9: no two copies write under one incarnation.

Replica 3 and the standby's machine are down, as when one site is, while the active machine is restarted three times.
The other two replicas' disks are then lost. After `force-join` the machines are started, the standby's first.
Both states are intact, so the control system must get the next cycle's outputs. In the control the other machine starts first.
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
    active, standby = own()["active"], own()["standby"]
    x.stop(3, standby)
    x.leader()
    for _ in range(3):
        seen = follower.highest[AREA]
        x.stop(active, how=SIGTERM)
        x.start(active)
        x.expect("the next incarnation", lambda: follower.highest[AREA] > seen)
    time.sleep(2)

    x.stop(1, 2, 3)
    x.wipe(2)
    x.start(2, 3)
    time.sleep(4)
    x.flexgate("admin", "force-join", x.address(3), "--note", "site A is flooded")
    x.leader()
    x.stop(active, how=SIGTERM)
    first, second = (active, standby) if CONTROL else (standby, active)
    x.start(first)
    until(lambda: own().get("state") == "running", 60)
    x.start(second)
    x.settle()
    x.read_all()
    x.settle()
    start = unix(x.cycle().start)
    cycle = x.cycle_passes()
    has_rows = lambda it: any(unix(row["time"]) == start for row in it.rows.get(AREA, []))
    fresh = Follower(x)
    x.expect("its outputs", lambda: has_rows(fresh))
    holds = until(lambda: has_rows(follower), 15)
    return bool(holds), (
        f"the area runs as incarnation {own()['incarnation']}, and {follower.highest[AREA]} has been seen. "
        f"The control system has the rows of cycle {cycle}: {bool(holds)}. "
        f"The area's trouble is {own()['trouble']!r}. {sorted(set(follower.breaches))}"
    )


main(check)
