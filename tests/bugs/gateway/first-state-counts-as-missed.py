"""A wiped area follows a row that is delivered again, if its gateway has the last state that the area ever had.

The source's cable is pulled first. It is a race, which shows in about one run of six on a busy machine.
In `--control` the area keeps its state.
"""

import time

from harness import CONTROL, main, until
from harness.room import with_breaker

ROW = "branch,closed\nbus:2-3,0\n"


def check():
    room, source, gateway = with_breaker("link = { t1_s = 8, t3_s = 8 }")
    source.cut(gateway.door)
    room.expect("the link's loss", lambda: gateway.shown("bad_input"))
    room.deliver("t", "switching.csv", ROW)
    time.sleep(12)
    if not CONTROL:
        room.stop("t")
        room.wipe("t")
        room.start("t")
        time.sleep(12)
    room.deliver("t", "switching.csv", ROW)
    time.sleep(2)
    return bool(until(lambda: room.has_summary("t"), 30)), f"{room.status('t')['refused']}"


main(check)
