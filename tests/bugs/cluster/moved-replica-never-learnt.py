"""Two machines are lost, one long after the other. Each is replaced by step 2 of docs/registry.md: under its number, at a new address.

Then the third replica stops. Running clients must go on with the healthy majority.
--readded gives `remove-replica` and `add-replica` for that number instead. --control does so with new numbers.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, free_port, main, say, until
from harness.keyring_steps import certify
from harness.upkeep import Upkeep


def replace(c, lost):
    n = lost + 3 if CONTROL else lost
    is_ordered = CONTROL or "--readded" in sys.argv
    c.stop(lost)
    shutil.rmtree(c.folder(lost))
    if is_ordered:
        c.flexgate("admin", "remove-replica", lost)
    c.members = sorted({*c.members} - {lost} | {n})
    c.ports[n], c.metrics[n] = free_port(), free_port()
    c.direct.channels.pop(n, None)
    c.folder(n).mkdir()
    keep = ["--keep", certify(c, n, f"replica:{n}")]
    for member in c.members:
        c.configure_replica(member, c.members)
    c.start(n)
    others = [it for it in c.members if it != n]
    c.stop(*others, how=signal.SIGTERM)
    c.start(*others)
    if is_ordered:
        c.healthy(*others)
        add = lambda: c.flexgate("admin", "add-replica", n, c.address(n), check=False)
        c.expect("add-replica", lambda: add().returncode == 0)
    c.healthy(*c.members)
    c.point_admin(c.members)
    c.flexgate(
        "admin", "revoke", f"replica:{lost}", "--ca", "ca", "--note", "lost", *keep * (n == lost)
    )


def check():
    c = Upkeep(with_ties=False)
    c.go_live()
    c.play_cycle()
    for lost in 1, 2:
        replace(c, lost)
        time.sleep(30)  # Clients ask for the members every 25 s.
        c.play_cycle()
    say("the replicas are at", c.addresses(c.members))
    say("replica 3 tells clients", [it.address for it in c.ping(3).members])

    c.stop(3, how=signal.SIGTERM)
    c.members.remove(3)
    c.healthy(*c.members)
    cycle = c.close()
    if until(lambda: c.ended(cycle) and all(cycle in c.results(it) for it in c.areas), 70):
        return True, "the exchange goes on with the two new machines"
    silent = [it for it in c.areas if c.status_of(it).silent_since]
    return False, (
        f"two of three replicas are healthy, but 70 s after its gate cycle {cycle} has "
        f"{'no results' if c.ended(cycle) else 'no schedule'}, and {len(silent)} of {len(c.areas)} areas are silent"
    )


main(check)
