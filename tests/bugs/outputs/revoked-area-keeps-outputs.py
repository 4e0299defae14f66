"""An area is revoked after a pass. The next schedule has it on fallback. What do its outputs say?

Its process is started again whenever it exits, as the systemd unit does. In the control it is cut off
and restarted instead, and withdraws its outputs after 3 s.
"""

import json
import signal
import time

from harness import CONTROL, TOP, expect, free_port, main, rows, say
from harness.upkeep import Upkeep


def check():
    x = Upkeep()
    x.go_live()
    cycle, schedule = x.play_cycle()
    outputs = TOP / "a001/state/outputs"

    def followed():
        file = outputs / "schedule.json"
        return json.loads(file.read_text())["schedule_id"] if file.exists() else None

    expect("the outputs", lambda: followed() == schedule, 40)
    if CONTROL:
        x.stop("a001", how=signal.SIGTERM)
        x.point("a001", [f"127.0.0.1:{free_port()}"])
        x.start("a001")
    else:
        x.flexgate("admin", "revoke", "area:a001", "--ca", "ca", "--note", "stolen key")
    starts = 0
    for _ in range(3):
        later, _ = x.play_cycle("a002")
        for _ in range(2):
            time.sleep(2)
            if x.running["a001"].poll() is not None:
                x.start("a001")
                starts += 1
    say(f"{starts} starts; its log ends:", (TOP / "a001/log").read_text().splitlines()[-1])
    say(
        "status.json has the alarm:",
        json.loads((TOP / "a001/state/status.json").read_text()).get("alarm"),
    )
    if followed() != schedule:
        return True, "the outputs of the old schedule have been withdrawn"
    devices = len(rows(outputs / "now.csv"))
    return False, (
        f"schedules up to {later} have a001 on fallback, and after {starts} starts its outputs "
        f"still order {devices} devices to follow schedule {cycle}"
    )


main(check)
