"""A row that comes after a point's last good state counts, once the point is known to be invalid.

The source's cable is pulled, and the operator reports an opening before the gateway has noticed.
In `--control` the row comes after it has. With `--wipe` it does too, and the area then loses its state.
"""

import sys
import time

from harness.room import with_breaker
from harness.script import CONTROL, main


def check():
    room, source, gateway = with_breaker("link = { t1_s = 8, t3_s = 8 }")
    source.cut(gateway.door)
    time.sleep(2)
    if CONTROL or "--wipe" in sys.argv:
        room.expect("the link's loss", lambda: gateway.shown("bad_input"))
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\n")
    room.expect("the link's loss", lambda: gateway.shown("bad_input"))
    time.sleep(12)  # The gateway tells the area every 10 s.
    if "--wipe" in sys.argv and not CONTROL:
        room.stop("t")
        room.wipe("t")
        room.start("t")
        time.sleep(12)
    if room.switched("t")["bus:2-3"] == "1" and "points" not in room.status("t")["refused"]:
        return False, f"the area goes by the older, closed state ({gateway.flags()})"
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\n")
    room.wait_for_summaries()
    return room.switched("t")["bus:2-3"] == "0", "the row must stand once it is delivered again"


main(check)
