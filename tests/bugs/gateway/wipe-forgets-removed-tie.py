"""After `remove-tie`, an area has no outputs while its network file has the branch otherwise than it last stood.

The hydro plant goes to the neighbour for good: `set-feeder`, and then `remove-tie`. The area holds, and then loses its `state`.
With `--control` it only restarts.
"""

import time

from harness.room import Gateway, Room
from harness.script import CONTROL, Stuck, main, say
from harness.waiting import until


def remove(room):
    try:
        room.flexgate("admin", "remove-tie", "hydro", "--note", "moved for good")
    except Stuck as refusal:
        say(refusal)
        time.sleep(2)
        return False
    return True


def check():
    room = Room(("t", "u"))
    room.start("t", "u")
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    Gateway(room, "gateway-u", "u", "u", room.source(), {})
    room.wait_for_summaries()
    room.areas = ("t",)
    room.flexgate("admin", "set-feeder", "hydro", "u")
    time.sleep(2)
    room.jump_to(room.now() + 60)  # The registry wants a meter reading from after the switch.
    room.expect("the removal", lambda: remove(room))
    time.sleep(2)
    room.stop("t")
    if not CONTROL:
        room.wipe("t")
    room.start("t")
    room.expect("the return", lambda: (gateway.shown("incarnation") or 0) > 1)
    time.sleep(3)
    if not until(lambda: room.has_summary("t"), 10):
        return True, f"no summary: {room.status('t')['uncertified']}"
    room.run_first_period(gateway)
    seconds, worst, flags = gateway.watch(5)
    return seconds < 1, (
        f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags});"
        f" {room.status('t')['warnings']}"
    )


main(check)
