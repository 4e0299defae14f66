"""The standby machine's gateway loses its source, and puts back a breaker that the other gateway has seen open.

Each machine has a gateway with the same points and default timers. The link from the standby's gateway to the source
goes silent, and then the hydro plant's breaker opens. The master of the healthy gateway is watched.
`--control` leaves that link alone.
"""

import time

from harness.room import pair_with_breaker
from harness.script import CONTROL, main, say


def check():
    room, source, first, second = pair_with_breaker()
    source.set(1, 1.5)
    time.sleep(0.3)
    if not CONTROL:
        source.cut(second.door)
    source.set(10, False)
    room.expect("the area to take the opening", lambda: room.switched("t") == {"bus:2-3": "0"})
    time.sleep(3.5)  # The area may take 3 s to replace its outputs.
    seconds, worst, flags = first.watch(45)
    say("switching.csv at the end:", room.switched("t"))
    if seconds > 1:
        return False, (
            f"after the area had taken the opening, the healthy gateway's valid outputs loaded the line "
            f"to {worst:.0%} for {seconds:.1f} s ({flags})"
        )
    return True, "the breaker stayed open in the area"


main(check)
