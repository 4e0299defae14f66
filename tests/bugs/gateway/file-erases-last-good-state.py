"""While a breaker's point is invalid, a switching.csv about another switch closes that breaker for good.

The hydro plant's breaker is open, and then its point turns invalid, as when it is racked out for work.
The operator delivers the one row of the shed's hand switch. `--control` delivers nothing.
"""

import time

from harness.formats import PERIOD_S
from harness.iec104 import INVALID
from harness.room import Gateway, Room, loading
from harness.script import CONTROL, main, say


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", False)})
    room.start("t")
    room.run_first_period(gateway)
    source.set(10, False, INVALID)
    room.expect("bad_input", lambda: gateway.shown("bad_input"))
    say("switching.csv:", room.switched("t"))
    if not CONTROL:
        room.deliver("t", "switching.csv", "branch,closed\nbus:2-4,0\n")
    time.sleep(15)  # Past the gateway's repeat, and the area's 3 s.
    seconds, worst, flags = gateway.watch(15)
    say("switching.csv:", room.switched("t"))
    if seconds < 1:
        return True, "the area went on using the breaker's last good state"
    room.wait_for_summaries()
    room.gate()
    room.expect("a result", lambda: gateway.shown("result_cycle") == 2)
    room.jump_to(room.first + PERIOD_S + 2)
    time.sleep(5)
    later = gateway.given() is not None and loading(gateway.given(), False)
    say(f"the next cycle: result {gateway.shown('result')} (1 is passed), loading {later:.0%}")
    return (
        False,
        f"30 s after the file, valid outputs still loaded the line to {worst:.0%} ({flags})",
    )


main(check)
