"""Three replicas grow to five while one is down. Later two disks of the five are lost.

The one that was down is started again with the two empty ones, as docs/registry.md says.
In the control it misses the same cycles, but goes down just after the cluster has grown.
If the fifth is refused while it is down, it is started for that one step.
"""

import time

from harness import CONTROL, expect, main, say, until
from harness.upkeep import Upkeep

ALL = (1, 2, 3, 4, 5)


def check():
    x = Upkeep(replicas=3, spare=2)
    x.go_live()
    x.play_cycle()
    if not CONTROL:
        x.stop(1)
    for n in (4, 5):
        x.configure_replica(n, ALL)
        x.start(n)
        add = ("admin", "add-replica", n, x.address(n))
        is_needed = "while replica 1 is away" in x.run(*add)[1]
        if is_needed:
            x.start(1)
        expect(f"replica {n}", lambda add=add: x.run(*add)[0] == 0, 40)
        if is_needed:
            x.stop(1)
    if CONTROL:
        x.healthy(*ALL)
        time.sleep(0.5)
        x.stop(1)
    for n in (1, 2, 3):
        x.configure_replica(n, ALL)  # Every config file lists all five.
    for _ in range(3):
        x.play_cycle()
    x.healthy(2, 3, 4, 5)
    published = x.history()
    say("published:", {cycle: it[:8] for cycle, it in published.items()})

    # A power cut, which costs one site its two disks.
    x.stop_all()
    x.wipe(2)
    x.wipe(3)
    x.start(1, 2, 3)
    if until(lambda: all(x.ping(n).serving for n in (1, 2, 3)), 5):
        say(
            "replicas 1 to 3 serve by themselves, with members", [it.id for it in x.ping(1).members]
        )
        x.point_admin([1, 2, 3])
        x.go_live()
        x.play_cycle()
    x.start(4, 5)
    until(lambda: all(x.ping(n).serving for n in ALL), 10)
    x.point_admin(ALL)
    x.run("status")
    now = expect("the history", x.history, 40)
    say("now:", {cycle: it[:8] for cycle, it in now.items()})
    lost = [cycle for cycle in published if cycle not in now]
    changed = [cycle for cycle in published if now.get(cycle, published[cycle]) != published[cycle]]
    if lost or changed:
        return (
            False,
            f"with two disks of five lost, published schedules {lost} are gone, and {changed} have another ID",
        )
    return True, "every published schedule is still there"


main(check)
