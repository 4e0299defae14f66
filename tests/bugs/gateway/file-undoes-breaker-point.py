"""A switching.csv about a switch that has no point makes the area forget the breakers that have one.

The hydro plant's breaker is open, and its point is valid throughout. A crew opens the shed's hand switch,
and the operator delivers that one row. `--control` delivers a file that repeats the breaker's row.
"""

from harness.room import Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {10: ("breaker", "bus:2-3", False)})
    room.start("t")
    room.run_first_period(gateway)
    say("switching.csv:", room.switched("t"))
    room.wait_for_second(1.5)  # The gateway repeats its states at each multiple of 10 s.
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-4,0\n" + "bus:2-3,0\n" * CONTROL)
    seconds, worst, flags = gateway.watch(15)
    say("switching.csv:", room.switched("t"))
    room.expect("outputs again", lambda: gateway.given() is not None)
    if seconds > 3.5:
        return False, f"for {seconds:.1f} s valid outputs loaded the line to {worst:.0%} ({flags})"
    return True, "the outputs stayed safe for the breaker's state"


main(check)
