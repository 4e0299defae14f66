"""Two disks of three are lost while the third has the log but not all of its payloads.

That may lose the latest writes, and the manual says that the cluster carries on. Can it then be
backed up, and can its machines be replaced? In the control the third had fetched everything.
"""

import signal
import time

from lib import CONTROL, Exchange, expect, main, say, until


def trial():
    x = Exchange(replicas=3, spare=1, linked=True)
    x.go_live()
    x.cycle()
    x.healthy(1, 2, 3)
    for link in x.links_of(3):
        link.cut = True
    x.point_admin([1, 2])
    for _ in range(2):
        x.cycle()
    x.stop(*x.areas, *x.schedulers)
    end = x.ping(1).last_log_index
    for link in x.links_of(3):
        link.reset()
        link.rate, link.cut = (None if CONTROL else 30e3), False
    expect("the log to be copied", lambda: x.ping(3).committed_index >= end)
    time.sleep(2)

    # docs/registry.md, "When replicas are waiting, or too many disks are lost", step 2.
    x.stop("r1", "r2", how=signal.SIGKILL)
    for link in x.links.values():
        link.reset()
        link.rate = None
    for n in (1, 2):
        x.wipe(n)
        x.start(f"r{n}")
    expect("the cluster to carry on", lambda: all(x.ping(n).serving for n in (1, 2, 3)))
    x.point_admin([1, 2, 3])
    x.go_live()
    for _ in range(3):
        cycle, _ = x.cycle()
    say(f"the cluster carries on, and has published cycle {cycle}")
    until(lambda: all(x.http(n)[0] == 200 for n in (1, 2, 3)), 5)
    say("/health:", [x.http(n) for n in (1, 2, 3)])

    failed = []
    if all(x.run("admin", "back-up", f"r{n}/state", "backup", quiet=False)[0] for n in (1, 2, 3)):
        failed.append("back-up of every replica")
    x.set_up_replica(4, [1, 2, 3, 4])
    x.start("r4")
    if all(x.run("admin", "add-replica", 4, x.address(4), quiet=False)[0] for _ in range(2)):
        failed.append("add-replica")
    if x.run("admin", "remove-replica", 1, quiet=False)[0]:
        failed.append("remove-replica")
    if failed:
        return False, "the cluster serves and publishes, but these now always fail: " + ", ".join(
            failed
        )
    return True, "it can be backed up, and its replicas can be replaced"


main(trial)
