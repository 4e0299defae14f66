"""Three replicas grow to five while one is down. Later two disks of the five are lost.

The one that was down is started again with the two empty ones, as docs/registry.md says.
In the control it misses the same cycles, but goes down just after the cluster has grown.
If the fifth is refused while it is down, it is started for that one step.
"""

import signal
import time

from lib import CONTROL, Exchange, expect, main, say, until

ALL = (1, 2, 3, 4, 5)


def trial():
    x = Exchange(replicas=3, spare=2)
    x.go_live()
    x.cycle()
    if not CONTROL:
        x.stop("r1", how=signal.SIGKILL)
    for n in (4, 5):
        x.set_up_replica(n, ALL)
        x.start(f"r{n}")
        add = ("admin", "add-replica", n, x.address(n))
        is_needed = "while replica 1 is away" in x.run(*add, quiet=False)[1]
        if is_needed:
            x.start("r1")
        expect(f"replica {n}", lambda add=add: x.run(*add, quiet=False)[0] == 0)
        if is_needed:
            x.stop("r1", how=signal.SIGKILL)
    if CONTROL:
        x.healthy(*ALL)
        time.sleep(0.5)
        x.stop("r1", how=signal.SIGKILL)
    for n in (1, 2, 3):
        x.set_up_replica(n, ALL)  # Every config file lists all five.
    for _ in range(3):
        x.cycle()
    x.healthy(2, 3, 4, 5)
    published = x.history()
    say("published:", {cycle: it[:8] for cycle, it in published.items()})

    # A power cut, which costs one site its two disks.
    x.stop_all(signal.SIGKILL)
    x.wipe(2)
    x.wipe(3)
    x.start("r1", "r2", "r3")
    if until(lambda: all(x.ping(n).serving for n in (1, 2, 3)), 5):
        say(
            "replicas 1 to 3 serve by themselves, with members", [it.id for it in x.ping(1).members]
        )
        x.point_admin([1, 2, 3])
        x.go_live()
        x.cycle()
    x.start("r4", "r5")
    until(lambda: all(x.ping(n).serving for n in ALL), 10)
    x.point_admin(ALL)
    say(x.run("status")[1])
    now = expect("the history", x.history)
    say("now:", {cycle: it[:8] for cycle, it in now.items()})
    lost = [cycle for cycle in published if cycle not in now]
    changed = [cycle for cycle in published if now.get(cycle, published[cycle]) != published[cycle]]
    if lost or changed:
        return (
            False,
            f"with two disks of five lost, published schedules {lost} are gone, and {changed} have another ID",
        )
    return True, "every published schedule is still there"


main(trial)
