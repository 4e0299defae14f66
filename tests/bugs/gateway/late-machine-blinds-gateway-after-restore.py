"""docs/operations.md, "What operators do after a restore", allows that only one copy of a pair can start.

Machine `a` is down during the restore, and every step is taken at `b`. Then `a` boots by itself, and reaches the registry
4 s after its area has started. The gateway on `b` must follow the copy that runs the area. --control: it reaches it at once.
"""

import time
from signal import SIGTERM

from harness import CONTROL, main, say, until
from harness.peers import add_linked_standby
from harness.room import BREAKER, Gateway, Room


def check():
    x = Room()
    add_linked_standby(x)
    source = x.source()
    x.start("t")
    gateway = Gateway(x, "gateway", "spare", "t", source, BREAKER)
    x.wait_for_summaries()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    for incarnation in 2, 3, 4:
        x.stop("t")
        x.start("t")
        x.expect("a restart", lambda: x.view("t").status.incarnation == incarnation)
    x.start("spare")
    x.run_first_period(gateway)

    others = [it for it in x.running if it != "t"]
    x.stop("t")
    x.stop_all(SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.wipe("spare")
    (x.state("gateway") / "incarnations").unlink()
    x.start(*others)
    x.leader()
    x.point_admin(x.members)
    x.expect("the area", lambda: gateway.shown("certified") and gateway.shown("incarnation") == 2)

    if not CONTROL:
        x.links.cut(["a"], x.members)
    x.start("t")
    time.sleep(4)
    say("meanwhile:", gateway.given(), gateway.flags())
    x.links.heal(reset=True)
    x.expect("a standby", lambda: x.status("t")["waiting"])
    time.sleep(4)
    x.stop("gateway")
    x.start("gateway")
    time.sleep(1)
    is_followed = until(lambda: gateway.shown("incarnation") == x.view("t").status.incarnation, 20)
    said = [it for it in x.log("gateway").splitlines() if "has been seen" in it][-1:]
    return bool(
        is_followed
    ), f"{gateway.flags()}; summary: {x.has_summary('t')}; the gateway's log says {said}"


main(check)
