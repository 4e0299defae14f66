"""Two disks of three are lost while the third replica is behind. The manual's step 2 is followed,
and the areas are restarted, as it says. In the control the scheduler is restarted too."""

import json
import signal
import time

from harness import CONTROL, TOP, expect, main, say, until
from harness.upkeep import Upkeep


def check():
    x = Upkeep(with_ties=False)
    x.go_live()
    x.play_cycle()
    x.healthy(1, 2, 3)
    time.sleep(1)
    x.stop(3)
    for _ in range(3):
        cycle, lost = x.play_cycle()
    written = lambda: json.loads((TOP / "scheduler-1/outputs/schedule.json").read_text())
    expect("the scheduler's files", lambda: written()["schedule_id"] == lost, 40)
    x.stop(1, 2)
    x.stop(*x.areas, how=signal.SIGTERM)
    x.wipe(1)
    x.wipe(2)
    x.start(1, 2, 3)
    x.healthy(1, 2, 3)
    if CONTROL:
        x.stop("scheduler-1", how=signal.SIGTERM)
        x.start("scheduler-1")
    x.start(*x.areas)
    x.flexgate(
        "admin", "hold", "a002", "--note", "so that the new schedules differ from the lost ones"
    )
    wrong = []
    for _ in range(3):
        cycle, schedule = x.play_cycle("a001")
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


main(check)
