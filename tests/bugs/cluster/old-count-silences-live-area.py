"""After a `Start`, any call counts as hearing an area, and one every 30 s is enough.

An area makes no call for 52 s, and a follower stops just then. The area calls again, each second
for 10 s. The follower returns as the other two restart, and 16 s after its last call the area is looked at.
With --control the follower stops only after those calls.
"""

import time

from harness import CONTROL, main
from harness.hand import Hand
from harness.two_lines import TwoLines


def check():
    c = TwoLines()
    area, follower = Hand(c, "a001").start(), c.leader() % 3 + 1
    area.client.call("Submit", area.submission())
    time.sleep(52)
    if not CONTROL:
        c.stop(follower)
    for _ in range(10):
        time.sleep(1)
        area.view()
    called = time.time()
    c.stop(*c.members)
    c.start(*c.members)
    c.leader()
    time.sleep(max(0, called + 16 - time.time()))
    cycle, quiet = c.gate(), time.time() - called
    return not c.ended(cycle).schedule.on_fallback or quiet > 30, (
        f"the gate closed {quiet:.0f} s after its last call, with"
        f" {c.ended(cycle).schedule.on_fallback} on fallback; silent since"
        f" '{c.view('a001').status.silent_since}'"
    )


main(check)
