"""A branch has a breaker at each end, named `bus:2-3` and `bus:3-2`. When the open one's point turns invalid, the branch is closed.

`--control` calls both `bus:2-3`.
"""

import time

from harness.iec104 import INVALID
from harness.room import Gateway, Room
from harness.script import CONTROL, Stuck, main, say


def check():
    room = Room()
    source, far = room.source(), "bus:2-3" if CONTROL else "bus:3-2"
    try:
        points = {10: ("breaker", "bus:2-3", True), 11: ("breaker", far, False)}
        gateway = Gateway(room, "gateway", "t", "t", source, points)
    except Stuck as refusal:
        if "bus:3-2" in str(refusal):
            return True, f"such a points file is refused: {refusal}"
        raise
    room.start("t")
    room.run_first_period(gateway)
    say("switching.csv:", room.switched("t"))
    source.set(11, False, INVALID)
    time.sleep(15)
    seconds, worst, flags = gateway.watch(15)
    say("switching.csv:", room.switched("t"))
    if seconds > 1:
        return (
            False,
            f"no breaker moved, and valid outputs loaded the line to {worst:.0%} ({flags})",
        )
    return True, "the area went on using the open breaker's last good state"


main(check)
