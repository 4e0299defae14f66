"""A gateway that was paused passes an old event off as the newest, and overrules the other's valid point.

The standby's gateway is paused. A breaker closes, the source drops the silent link, and the breaker opens.
The source's second address doesn't answer, so a new link takes t1. `--control` has all but the pause.
"""

import signal
import time

from harness.room import Gateway, Room
from harness.script import CONTROL, main


def check():
    room = Room()
    room.add_standby("t", "spare")
    source, points = room.source(), {10: ("breaker", "bus:2-3", False)}
    room.start("t")
    first = Gateway(room, "gateway-a", "t", "t", source, points)
    room.wait_for_summaries()
    room.start("spare")
    second = Gateway(room, "gateway-b", "spare", "t", source, points, doors=2)
    source.cut(second.doors[1])
    room.run_first_period(first, second)
    if not CONTROL:
        room.send("gateway-b", signal.SIGSTOP)
    source.set(10, True)
    time.sleep(3)
    for wire in [it for it in source.wires if it.port == second.door]:
        wire.close()
    source.set(10, False)
    time.sleep(5)
    room.send("gateway-b", signal.SIGCONT)
    seconds, worst, flags = first.watch(20)
    if seconds > 3:
        return False, f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    room.expect("outputs", lambda: first.given() is not None)
    return True, "the breaker stayed open in the area"


main(check)
