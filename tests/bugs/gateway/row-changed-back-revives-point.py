"""While a point is invalid, the second change of its row brings the point's old state back.

switching.csv still has an old row, open, which the valid point overrules. The point turns invalid, so the
operator puts the row right: closed. Then the breaker opens, and the operator changes the row to open.
`--control` has no old row.
"""

import time

from harness.iec104 import INVALID
from harness.room import Gateway, Room
from harness.script import CONTROL, main


def check():
    room = Room()
    source = room.source()
    write = lambda closed: room.deliver("t", "switching.csv", f"branch,closed\nbus:2-3,{closed}\n")
    if not CONTROL:
        write(0)
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", True)})
    room.start("t")
    room.run_first_period(gateway)
    source.set(10, True, INVALID)
    time.sleep(12)  # The gateway repeats its points every 10 s.
    for closed in 1, 0:
        write(closed)
        time.sleep(5)
    seconds, worst, flags = gateway.watch(20)
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    room.expect("outputs", lambda: gateway.given() is not None)
    return True, "the changed row opened the branch"


main(check)
