"""B4, and docs/gateway.md: an area that missed a point's move, "on a wiped or restored `state`", has no outputs.

The last backup is the upgrade's step 1. A breaker opens, and its point turns invalid. Then this release restores that
backup by docs/operations.md. --control: the last backup is from after the upgrade.
"""

import time
from signal import SIGTERM

from harness import CONTROL, FLEXGATE, main, processes, until
from harness.last_release import last_release
from harness.room import BREAKER, Gateway, Room

INVALID = 0x80


def check():
    processes.FLEXGATE = last_release()
    x = Room()
    source = x.source()
    x.start("t")
    gateway = Gateway(x, "gateway", "t", "t", source, BREAKER)
    x.run_first_period(gateway)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    everyone = list(x.running)
    x.stop_all(SIGTERM)
    processes.FLEXGATE = FLEXGATE
    x.start(*everyone)
    x.expect("the upgraded area's points", lambda: x.status("t").get("points"))
    time.sleep(3)
    if CONTROL:
        x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    source.set(10, False)
    x.expect("the opening", lambda: x.switched("t") == {"bus:2-3": "0"})
    source.set(10, False, INVALID)
    time.sleep(3)

    x.stop_all(SIGTERM)
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.wipe("t")
    (x.state("gateway") / "incarnations").unlink(missing_ok=True)
    x.start(*everyone)
    x.leader()
    x.point_admin(x.members)
    x.expect("the area", lambda: x.view("t").status.incarnation == 2 + CONTROL)
    time.sleep(5)
    if not until(lambda: x.has_summary("t"), 20):
        return True, f"it holds: {x.status('t')['uncertified']}"
    x.gate()
    x.jump_to(x.first + 902)
    time.sleep(3)
    x.expect("outputs", lambda: gateway.given() is not None)
    seconds, worst, flags = gateway.watch(6)
    return not seconds, f"valid outputs overload the line for {seconds:.0f} s: {worst:.0%}; {flags}"


main(check)
