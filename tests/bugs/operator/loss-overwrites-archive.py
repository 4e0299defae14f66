"""Two disks of three are lost while the third replica is behind. The manual's step 2 is followed, and the
areas are restarted, as it says. Can a schedule that an area followed still be proved from saved evidence?

In the control the third replica is not behind, so no cycle's number is used again.
"""

import signal
import time

from lib import CONTROL, Exchange, main


def trial():
    x = Exchange(ties=False)
    x.go_live()
    x.cycle()
    time.sleep(1)
    if not CONTROL:
        x.stop("r3", how=signal.SIGKILL)
    cycle, schedule = x.cycle()
    audit = ["audit", schedule, "--proof", f"a001/archive/cycle-{cycle}.proof"]
    x.must(*audit, "--save", "evidence")
    time.sleep(2)
    x.stop("r1", "r2", how=signal.SIGKILL)
    x.stop(*x.areas)
    x.wipe(1)
    x.wipe(2)
    x.start("r1", "r2", *([] if CONTROL else ["r3"]))
    x.healthy(1, 2, 3)
    x.start(*x.areas)
    time.sleep(1)
    x.cycle()
    x.run(*audit, "--evidence", "evidence", quiet=False)
    if any(
        x.run("audit", schedule, "--evidence", "evidence", "--proof", it)[0] == 0
        for it in (x.top / "a001/archive").rglob("*.proof*")
    ):
        return True, "the archive still proves it"
    return (
        False,
        f"the proof of the first cycle {cycle}, which a001 passed, was overwritten on its intact disk",
    )


main(trial)
