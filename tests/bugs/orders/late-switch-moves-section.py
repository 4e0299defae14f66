"""An area is down while a tie moves to its neighbour and back. Its ties.csv has the first switch, and the neighbour reports both.

Every report is true, and every clock right. Then it starts again. With --between, both meters were last read between the two
switches, and the only report of the first comes after that of the second. --control has the reports arrive in order.
"""

import sys
import time

from harness import CONTROL, Cluster, main, until

BETWEEN = "--between" in sys.argv


def check():
    cluster = Cluster()
    cluster.go_live(read_at=time.time() - 20 * 60)
    home, other = cluster.areas
    before, away, middle, back = (time.time() - it for it in (300, 200, 150, 100))
    tie = lambda: cluster.view(other).ties["t001"]

    def report(area, feeder, at):
        revision = tie().revision
        cluster.switch(area, "t001", feeder, at)
        until(lambda: tie().revision > revision, 3)
        time.sleep(0.5)

    cluster.declare(home, 3.0, at=before)
    cluster.declare(other, 1.0, at=before)
    if CONTROL:
        report(home, other, away)
    if BETWEEN:
        cluster.declare(home, 2.4, at=middle)
        cluster.declare(other, 1.6, at=middle)
    cluster.stop(home)
    if not CONTROL:
        cluster.switch(home, "t001", other, away)
    if not BETWEEN:
        report(other, other, away)
    report(other, home, back)
    cluster.start(home)
    time.sleep(4)
    state = tie()
    for area in cluster.areas:
        cluster.flexgate(
            "admin", "hold", area, "--note", "so that the fallback is published either way"
        )
    cycle = cluster.gate()
    got = [cluster.setpoint(area, cycle) for area in (home, other)]
    line = (
        f"{home} feeds the section, and the exchanges are 3.0 and 1.0 MW; the registry says {state.feeder} "
        f"({'disputed' if state.disputed else 'not disputed'}), and publishes fallbacks of {got[0]:.2f} and {got[1]:.2f} MW"
    )
    return abs(got[0] - 3) < 0.25 and abs(got[1] - 1) < 0.25, line


main(check)
