"""A feed of outages that ran on 0.6.0, with a label that 0.7.0 doesn't know, must go on counting after the upgrade.

Its list is empty at the upgrade, as it mostly is, and then has an outage. With `--ending` it has an outage at the
upgrade, and is then emptied. With `--dated` it has one both times, and the label is `last_test_date`.
With `--control` it has an outage both times.
"""

import sys

from harness import CONTROL, FLEXGATE, Stuck, main, say, until
from harness.last_release import last_release
from harness.one_area import Site
from harness.plant import battery

EMPTY, NEAR, FAR = (f"id,work_order\n{it}" for it in ("", "near,A1\n", "far,A2\n"))
BEFORE, AFTER = (NEAR, FAR) if CONTROL else (FAR, EMPTY) if "--ending" in sys.argv else (EMPTY, FAR)
if "--dated" in sys.argv and not CONTROL:
    BEFORE, AFTER = (f"id,last_test_date\n{it},2024-05-01\n" for it in ("near", "far"))


class Upgraded(Site):
    program = None

    def launch(self, who):
        super().launch(who, (self.program if who == "area" else FLEXGATE,))


def check():
    Upgraded.program = last_release("0.6")
    x = Upgraded([battery("near", 1.2, 4, 3), battery("far", 1.2, 4, 3)])
    for text in AFTER, BEFORE:
        if (answer := x.ack("area", x.deliver("area", "outages.csv", text)))[0] != 200:
            raise Stuck(f"0.6.0 said {answer}")
    x.stop("area")
    x.program = FLEXGATE
    x.start("area")
    x.expect("its start", lambda: x.view("t").status.incarnation > 1)
    x.wait_for_summary()
    say("after the upgrade:", x.status("area")["refused"])
    code, said = x.ack("area", x.deliver("area", "outages.csv", AFTER), 40)
    if code not in (200, 422):
        raise Stuck(f"it said {code} {said}")
    holds = code == 422 and until(lambda: not x.has_summary("t"), 10)
    return code == 200, f"the feed's next list gets {code} {said}. The area holds: {bool(holds)}"


main(check)
