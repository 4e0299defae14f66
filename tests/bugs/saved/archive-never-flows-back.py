"""The standby is off for two cycles, and the active machine is rebooted before it is back, so the roles change.
Both then run in step for two more cycles, with no alarm. Then the new standby returns on an empty disk.

Some archive must still prove every scheduled summary. `--control` has the standby back before that reboot.
"""

import shutil
import time

from harness import CONTROL, main, say, until
from harness.pair import BOTH, Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0})
    cycles = []

    def run(*periods):
        for period in periods:
            x.read()
            cycles.append(x.pass_gate(period))
        time.sleep(2)

    def proves(name, cycle):
        file = x.folder(name) / f"archive/cycle-{cycle}.proof"
        return file.exists() and x.flexgate("reprove", file, check=False).returncode == 0

    run(0)
    x.fail("b")
    run(1, 2)
    if CONTROL:
        x.boot("b")
        x.wait_in_step("b")
    x.fail("a")
    if not CONTROL:
        x.boot("b")
    x.wait_followed("b")
    x.boot("a")
    x.wait_in_step("a")
    run(3, 4)
    time.sleep(20)
    alarms = sorted(set(x.view("t").status.alarms) - {"generous"})
    held = {name: [it for it in cycles if proves(name, it)] for name in BOTH}
    say("in step; archives:", held, "alarms:", alarms, "/health:", [x.health(it)[0] for it in BOTH])

    x.fail("a")
    for folder in "state", "archive", "input":
        shutil.rmtree(x.folder("a") / folder)
    (x.folder("a") / "input").mkdir()
    x.boot("a")
    x.wait_in_step("a")
    lost = lambda: [it for it in cycles if not any(proves(name, it) for name in BOTH)]
    until(lambda: not lost(), 5)
    return (
        not lost(),
        f"of cycles {cycles}, no archive proves {lost()}; the alarms before the disk was lost: {alarms}",
    )


main(check)
