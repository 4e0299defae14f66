"""Running clients learn a moved replica's address, and any replica takes any call.

Replica 3 moves under its number. The scheduler is then cut off from the other two, and works through it for a while,
until it is restarted. In the control, replica 3 restarts at its old address.
"""

import json
import time

from harness import CONTROL, free_port, main, say, until
from harness.upkeep import Upkeep

NAME = "scheduler-1"


def check():
    c = Upkeep(with_ties=False)
    c.point(NAME, [*c.addresses([1, 2], through=NAME), c.address(3)])
    c.start(NAME)
    c.gate()
    c.wipe(3)
    if not CONTROL:
        c.ports[3] = free_port()
    for n in c.members:
        c.configure_replica(n, c.members)
    c.stop(1, 2)
    c.start(1, 2, 3)
    c.healthy(1, 2, 3)
    c.point_admin(c.members)
    memo = c.folder(NAME) / "keys/members-1.json"
    knows = lambda: json.dumps(c.address(3)) in memo.read_text()
    c.expect("the scheduler to learn the address", knows)
    time.sleep(1)
    c.links.cut([NAME], [1, 2])
    say("just after the cut it published cycle", c.gate())
    time.sleep(32)  # Clients ask for the members every 25 s.
    c.stop(NAME)
    c.start(NAME)
    cycle = c.close()
    ended = until(lambda: c.ended(cycle), 35)
    return bool(ended), (
        f"all replicas are healthy and the scheduler can reach replica 3. Cycle {cycle} has"
        f" {'a' if ended else 'no'} schedule."
    )


main(check)
