"""R1 and R7: however many clocks jump, and for however long, the harm ends with the fault, or an alarm says why not.

Every clock is an hour ahead for 70 minutes, and is then put right. The alarm asks an administrator, who confirms the leap.
With --control it is put right after 10, and nobody is asked.
"""

import time

from harness import CONTROL, main, until
from harness.books import Paid


def check():
    x = Paid()

    def jump(seconds):
        with x.plant.lock:
            x._set_offset(x.offset + seconds)
            x.plant.reached = x.now()
        time.sleep(3)

    x.pass_gate(0)
    x.go_to(0, 1)
    x.stop("scheduler")
    jump(3600)
    x.start("scheduler")
    x.expect("the skip", lambda: x.open_period() == 5)
    for period in range(5, 6 if CONTROL else 10):
        x.go_to(period, -7)
        x.read()
        x.pass_gate(period)
    jump(-3600)
    ahead = lambda: (x.at(x.open_period()) - x.now()) / 60
    alarms = lambda: [*x.ping(x.leader()).scheduler_alarms, *x.findings()]
    if not CONTROL:
        x.expect("the question", lambda: x.read() or any("confirm-leap" in it for it in alarms()))
        x.flexgate("admin", "confirm-leap", x.cycle().number, "--note", "a bad time server")
    holds = until(lambda: x.read() or ahead() < 45, 40)
    return bool(holds), (
        f"with every clock right, the open cycle starts in {ahead():.0f} minutes, the area's outputs for now"
        f" are {x.orders(x.plant.period())}, its alarm is {x.status('area')['alarm']}, and the others are {alarms()}"
    )


main(check)
