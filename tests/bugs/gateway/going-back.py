"""After the changelog's steps for going back, a control room has outputs, and they fit its switches.

Under this release a breaker opens and its point turns invalid, or with `--pair` a standby takes over.
`--control` has neither. `--without-step` leaves out the step that makes up for that, and must fail.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, FLEXGATE, TOP, main, processes, until
from harness.last_release import last_release
from harness.room import BREAKER, Gateway, Room

INVALID = 0x80
COPIES = ["t", "spare"] if "--pair" in sys.argv else ["t"]


def check():
    processes.FLEXGATE = last_release()
    x = Room()
    for standby in COPIES[1:]:
        x.add_standby("t", standby)
    source = x.source()
    x.start("t")
    gateway = Gateway(x, "gateway", "t", "t", source, BREAKER)
    x.wait_for_summaries()
    x.start(*COPIES[1:])
    x.run_first_period(gateway)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    everyone = list(x.running)
    x.stop_all(signal.SIGTERM)
    for it in COPIES:
        shutil.copytree(x.state(it), TOP / f"old-{it}")

    processes.FLEXGATE = FLEXGATE
    x.start(*everyone)
    x.expect("the upgraded area", lambda: gateway.shown("incarnation") == 2)
    if not CONTROL and "spare" in COPIES:
        time.sleep(5)
        x.stop("t", how=signal.SIGTERM)
        x.expect("the takeover", lambda: gateway.shown("incarnation") == 3)
    elif not CONTROL:
        source.set(10, False)
        x.expect("the opening", lambda: x.switched("t") == {"bus:2-3": "0"})
        source.set(10, False, INVALID)
    time.sleep(6)

    switched = "".join(f"{branch},{closed}\n" for branch, closed in x.switched("t").items())
    x.stop_all(signal.SIGTERM)
    processes.FLEXGATE = last_release()
    for n in x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "backup", x.state(n))
    for it in COPIES:
        x.wipe(it)
        shutil.copytree(TOP / f"old-{it}", x.state(it))
    if "--without-step" not in sys.argv:
        (x.state("gateway") / "incarnations").unlink(missing_ok=True)
        for it in COPIES:
            (TOP / it / "input/switching.csv").write_text(f"branch,closed\n{switched}")
    gateway.master.image.clear()
    x.start(*everyone)
    x.leader()
    x.point_admin(x.members)
    x.expect("the area", lambda: x.view("t").status.incarnation == 2)
    x.wait_for_summaries()
    x.gate()
    x.jump_to(x.first + 902)
    time.sleep(3)
    if not until(lambda: gateway.given() is not None, 20):
        return False, f"the master has no outputs: {x.log('gateway').splitlines()[-2:]}"
    seconds, worst, flags = gateway.watch(6, has_hydro=CONTROL or "spare" in COPIES)
    return not seconds, f"valid outputs overload the line for {seconds:.0f} s: {worst:.0%}; {flags}"


main(check)
