"""docs/promises.md: after a wipe, an area offers nothing of its stores until they are read again.

Period 2 drains the battery, after its last reading. The registry is then restored by the manual's steps,
from a backup that has no result of this area's. --control: the backup has one.
"""

import signal
import time

from harness import CONTROL, TOP, main, unix
from harness.one_area import Site
from harness.overdraft import judge_overdraft
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 0.4)], load={0: 1.99, 1: 1.99, 2: 3.3, 3: 1.9})
    back_up = lambda: x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    back_up()
    x.pass_gate(0)
    if CONTROL:
        back_up()
    for period in range(3):
        x.go_to(period, 0)
        x.read()  # After the last, the next would come 30 minutes later, which max_age allows.
        x.pass_gate(period + 1)
    x.go_to(3, 2)

    x.stop_all(signal.SIGTERM)
    for who in *x.members, "area":
        x.wipe(who)
    for n in x.members:
        x.flexgate("admin", "restore", "backup", x.state(n))
    (TOP / "area/archive").rename(TOP / "moved")
    x.start(*x.members, "scheduler")
    x.leader()
    x.point_admin(x.members)
    x.expect("the present cycle", lambda: unix(x.cycle().start) == x.at(4))
    x.start("area")
    time.sleep(11)
    x.load[4] = 3.2
    x.forecast()
    x.read_meter()
    return judge_overdraft(x, 4)


main(check)
