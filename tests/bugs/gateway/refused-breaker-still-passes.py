"""A breaker opens while the area's disk is full. The area refuses the news, keeps its summary, is scheduled on it and reports `passed`.

`--control` leaves room on the disk. It needs the right to mount.
"""

import shutil
import time

from harness import mounts
from harness.api import records
from harness.room import Gateway, Room
from harness.script import CONTROL, TOP, main, say
from harness.waiting import until


def check():
    room = Room()
    shutil.move(TOP / "t", TOP / "t.old")
    mounts.small_disk(TOP / "t", "16m")
    shutil.copytree(TOP / "t.old", TOP / "t", dirs_exist_ok=True)
    room.deliver("t", "devices.csv", room.held("t", "devices.csv").replace("1.5,0.3", "0.7,0.3"))
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", True)})
    room.start("t")
    room.wait_for_summaries()
    room.wait_for_summaries()
    if not CONTROL:
        mounts.fill(TOP / "t")
    source.set(10, False)
    time.sleep(30)
    say("the gateway:", room.health("gateway"), gateway.flags())
    cycle = room.gate()
    setpoints = room.admin.setpoints("t", cycle)
    result = until(lambda: room.results("t").get(cycle), 15)
    verdict = result and records.Verdict.Name(result.verdict)
    # With the breaker open, the factory's 2.5 MW less the battery's 0.7 is the least exchange.
    p_mw, is_on_summary = setpoints.periods[0].p_mw, setpoints.basis.HasField("summary")
    line = f"the setpoint is {p_mw:.3f} MW, the least possible 1.8, on a summary: {is_on_summary}, and the result {verdict}"
    return not (p_mw < 1.8 and (is_on_summary or verdict == "VERDICT_PASSED")), line


main(check)
