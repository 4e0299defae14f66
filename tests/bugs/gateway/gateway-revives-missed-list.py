"""A successor knows that it has missed a switching.csv, until the gateway amends its old one and so makes that pass for new.

The standby machine is down while the operator delivers the opening of the hydro plant's hand switch, which has no point.
The active machine then fails, and the standby returns. It rightly has no outputs. Then the shed's breaker moves.
In `--control` it doesn't.
"""

import time

from harness.room import Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room()
    room.add_standby("t", "spare")
    source, points = room.source(), {10: ("breaker", "bus:2-4", True)}
    room.start("t")
    first = Gateway(room, "gateway-a", "t", "t", source, points)
    room.wait_for_summaries()
    room.start("spare")
    second = Gateway(room, "gateway-b", "spare", "t", source, points)
    room.run_first_period(first, second)
    room.expect("the standby to be in step", lambda: room.switched("spare") == {"bus:2-4": "1"})

    room.stop("spare", "gateway-b")
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,0\nbus:2-4,1\n")
    room.expect("outputs without the hydro plant", lambda: (first.given() or 0).real > 0.5)
    room.wait_for_summaries()
    time.sleep(3)
    room.stop("t", "gateway-a")
    room.start("spare", "gateway-b")
    refusal = lambda: room.status("spare")["refused"].get("switching.csv")
    say("the successor says:", room.expect("it to know what it missed", refusal))
    room.expect("the takeover", lambda: (second.shown("incarnation") or 0) > 1)
    time.sleep(5)
    say(f"before: the battery gives {second.given()}; {second.flags()}")

    if not CONTROL:
        source.set(10, False)
    seconds, worst, flags = second.watch(15)
    say("its switching.csv:", room.switched("spare"), "and its refusal:", refusal())
    if seconds > 1:
        return (
            False,
            f"the successor used the older list, and valid outputs loaded the line to {worst:.0%} ({flags})",
        )
    if room.has_summary("t") and room.switched("spare").get("bus:2-3") != "0":
        return False, "the successor saved a summary on the older list"
    return True, "the successor did not use the older list"


main(check)
