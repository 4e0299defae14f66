"""Two disks of three are lost while the third replica is behind. The manual's step 2 is followed,
and the areas are restarted, as it says. In the control the scheduler is restarted too."""

import json
import signal
import time

from lib import CONTROL, Exchange, expect, main, say, until


def trial():
    x = Exchange(ties=False)
    x.go_live()
    x.cycle()
    x.healthy(1, 2, 3)
    time.sleep(1)
    x.stop("r3", how=signal.SIGKILL)
    for _ in range(3):
        cycle, lost = x.cycle()
    written = lambda: json.loads((x.top / "s1/outputs/schedule.json").read_text())
    expect("the scheduler's files", lambda: written()["schedule_id"] == lost)
    x.stop("r1", "r2", how=signal.SIGKILL)
    x.stop(*x.areas)
    x.wipe(1)
    x.wipe(2)
    x.start("r1", "r2", "r3")
    x.healthy(1, 2, 3)
    if CONTROL:
        x.stop("s1")
        x.start("s1")
    x.start(*x.areas)
    x.must("admin", "hold", "a002", "--note", "so that the new schedules differ from the lost ones")
    wrong = []
    for _ in range(3):
        cycle, schedule = x.cycle("a001")
        until(lambda: written()["schedule_id"] == schedule, 4)
        say(
            f"published cycle {cycle} as {schedule[:12]}; the scheduler's files have cycle {written()['cycle']} as {written()['schedule_id'][:12]}"
        )
        if written()["schedule_id"] != schedule:
            wrong.append(cycle)
    if wrong:
        return (
            False,
            f"the scheduler published cycles {wrong}, and kept the generation of a schedule that no longer exists",
        )
    return True, "the scheduler's files follow each schedule"


main(trial)
