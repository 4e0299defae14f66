"""Every reading counts, so those that a gateway kept while its area was down reach the statement.

The area is down for 20 s, in which the exchange is 2.5 MW. Meanwhile a `meter.csv` comes, from a clock
that is 20 s fast, which is allowed. In `--control` that clock is right.
"""

import time

from harness import CONTROL, iso, main, unix
from harness.room import METER_P, Gateway, Room


def check():
    room = Room()
    source = room.source()
    points, settings = {10: ("breaker", "bus:2-3", False)}, "meter_every_s = 2"
    gateway = Gateway(room, "gateway", "t", "t", source, points, settings)
    room.start("t")
    room.run_first_period(gateway)
    deliver = lambda at: room.deliver("t", "meter.csv", f"time,p_mw,q_mvar\n{iso(at)},1.9,0\n")
    room.stop("t")
    source.set(METER_P, 2.5)
    time.sleep(20)
    source.set(METER_P, 1.9)
    deliver(int(room.now()) + (0 if CONTROL else 20))
    room.start("t")
    time.sleep(25)
    room.stop("gateway")
    room.jump_to(room.first + 905)
    time.sleep(3)
    deliver(room.first + 905)
    room.expect("the row", lambda: unix(room.view("t").status.metered_at) > room.first + 900)
    (line,) = room.admin.statement(iso(room.first), iso(room.first + 1), "t")
    seconds = (line.metered.p_mw - 1.9) / 0.6 * 900
    return seconds > 15, f"the statement's mean has {seconds:.0f} s of the 20 at 2.5 MW"


main(check)
