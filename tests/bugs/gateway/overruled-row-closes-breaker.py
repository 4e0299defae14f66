"""An invalid point keeps its last good state, unless a row has been added or changed since.

A breaker is open. A row says that it is closed, and the valid point overrules that for 20 s, on a live link.
Then the source marks the point invalid. With `--control` it was interrogated in between.
"""

import time

from harness.iec104 import INVALID
from harness.room import with_breaker
from harness.script import CONTROL, main


def check():
    room, source, gateway = with_breaker("interrogate_every_s = 5" if CONTROL else "")
    source.set(10, False)
    room.expect("outputs without the hydro plant", lambda: (gateway.given() or 0).real > 0.5)
    room.deliver("t", "switching.csv", "branch,closed\nbus:2-3,1\n")
    time.sleep(20)
    before = room.switched("t")
    source.set(10, False, INVALID)
    time.sleep(3)
    seconds, worst, flags = gateway.watch(12)
    return seconds < 1, (
        f"{before} became {room.switched('t')}, and valid outputs"
        f" loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    )


main(check)
