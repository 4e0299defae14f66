"""R1 and R7: however many clocks jump, and for however long, the harm ends with the fault.

Every clock is a day ahead for a few seconds, in which the schedulers start and the meters are read once.
The clocks are then put right. With --control the meters aren't read during the leap.
With --pause the schedulers start 5 s into the leap.
"""

import sys
import time

from harness import CONTROL, PERIOD_S, Cluster, main, shims, unix, until

LEAP_S = 86_400


def check():
    c = Cluster(areas=2, with_ties=False, scheduler_config="[clock]\n", prepare=shims.right_clocks)

    def shift(seconds):
        for who in [*c.members, *c.areas, *c.schedulers]:
            shims.shift_clock(c, who, seconds)

    def feed(ahead_s):
        for area in c.areas:
            c.meter(area, 2.1, time.time() + ahead_s)
        time.sleep(2)

    shift(0)
    c.go_live(read_at=time.time())
    c.gate()
    c.stop(*c.schedulers)
    shift(LEAP_S)
    time.sleep(5 * ("--pause" in sys.argv))
    c.start(*c.schedulers)
    ahead_s = lambda: unix(c.cycle().start) - time.time()
    c.expect("the skip", lambda: ahead_s() > LEAP_S)
    opened = c.cycle().opened_at
    if not CONTROL:
        feed(LEAP_S)
    shift(0)
    holds = until(lambda: feed(0) or ahead_s() < 5 * PERIOD_S, 90)
    return bool(holds), (
        f"with every clock right, the open cycle is {ahead_s() / 3600:.1f} hours off. The skip is stamped"
        f" {opened}. An area refuses {c.status('a001')['refused']}"
    )


main(check)
