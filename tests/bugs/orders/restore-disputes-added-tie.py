"""docs/operations.md: after a restore, "repeat every administrator's order since the backup", and the areas run again.

Since the backup, Northmark has added a tie, and its section has gone to the neighbour, as both areas have reported.
The registry is restored 20 minutes after that switch. With `--control` it is restored at once.
"""

import time

from harness import CONTROL, iso, main, until
from harness.shims import shift_clock
from harness.tied import Tied


class Later(Tied):
    ADD = "admin", "add-tie", "hydro", "--feeder", "t", "--neighbour", "u"

    def flexgate(self, *words, **options):
        if words == self.ADD and not (self.folder("backup")).exists():
            super().flexgate("admin", "back-up", self.state(self.leader()), "backup")
        return super().flexgate(*words, **options)


def check():
    x = Later()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    report = f"time,tie,feeder\n{iso(x.now())},hydro,u\n"
    for area in x.areas:
        x.deliver(area, "ties.csv", report)
    x.expect("both reports", lambda: len(x.view("t").ties["hydro"].reports) == 2)
    x.wait_for_summaries()
    x.stop_all()
    pause_s = 0 if CONTROL else 1200
    x.jump_to(x.now() + pause_s)
    for area in x.areas:
        shift_clock(x, area, pause_s)  # Or its files would be as young as before the pause.
    x.restore_all()
    x.flexgate(*x.ADD)
    x.start("t", "u")
    x.expect("both reports", lambda: len(x.view("t").ties["hydro"].reports) == 2)
    time.sleep(2)
    holds = until(lambda: all(map(x.has_summary, x.areas)), 30)
    tie = x.view("t").ties["hydro"]
    return bool(holds), f"feeder {tie.feeder}, disputed {tie.disputed}; /health {x.health('t')}"


main(check)
