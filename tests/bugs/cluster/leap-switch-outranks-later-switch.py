"""The last switch of a tie stands, and the harm of wrong clocks ends with the fault.

Every clock is a day ahead, and both areas report that a tie has moved. The clocks are put right, and the exchange
goes back. Both then report that it has moved back. --control shifts no clock.
"""

import time

from harness import CONTROL, PERIOD_S, Cluster, main, shims, unix, until

LEAP_S = 0 if CONTROL else 86_400


def check():
    c = Cluster(areas=2, scheduler_config="[clock]\n", prepare=shims.right_clocks)
    c.STEP_S, tie = 90, c.ties[0]["tie"]
    feeder = lambda: c.view("a001").ties[tie].feeder

    def shift(seconds):
        for who in [*c.members, *c.areas, *c.schedulers]:
            shims.shift_clock(c, who, seconds)

    def feed(ahead_s):
        for area in c.areas:
            c.deliver(area, "profiles.csv", c.held(area, "profiles.csv"))
            c.meter(area, 2.1, time.time() + ahead_s)
            c.charge(area, time.time() + ahead_s)
        time.sleep(2)

    def switch(to, ahead_s):
        for area in c.areas:
            c.switch(area, tie, to, int(time.time()) + ahead_s)

    shift(0)
    c.go_live(read_at=time.time())
    home = feeder()
    (other,) = set(c.areas) - {home}
    c.gate()
    c.stop(*c.schedulers)
    shift(LEAP_S)
    time.sleep(5)
    c.start(*c.schedulers)
    ahead_s = lambda: unix(c.cycle().start) - time.time()
    c.expect("the skip", lambda: ahead_s() > LEAP_S)
    feed(LEAP_S)
    switch(other, LEAP_S)
    c.expect("the switch", lambda: feeder() == other)
    shift(0)
    c.expect("going back", lambda: feed(0) or ahead_s() < 5 * PERIOD_S)
    c.wait_for_summaries()
    switch(home, 0)
    is_settled = lambda: feeder() == home and not c.view("a001").ties[tie].disputed
    feed(0)
    holds = until(lambda: feed(0) or is_settled(), 20)
    findings = list(c.view("a001").status.findings)
    return bool(holds), f"both areas last reported {home}, and the findings are {findings}"


main(check)
