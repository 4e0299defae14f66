"""B4, B11, by the manual's steps for a restore: no step repeats the ties' switches since the backup.

After the backup, `u` reports that it now feeds the hydro plant. After the restore, `t`'s operator starts its area
one gate before `u`'s does. --control: both start at once.
"""

import time

from harness import CONTROL, main, until
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.expect("the areas", lambda: all(x.view(it).status.incarnation for it in x.areas))
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.wait_for_summaries()
    x.take_hydro("u")

    x.restore_all()
    x.start_areas(*x.areas[: 2 if CONTROL else 1])
    x.expect("the area", lambda: x.view("t").status.incarnation > 1)
    time.sleep(5)
    if not until(lambda: x.has_summary("t"), 20):
        return True, "it holds"
    return x.judge_next_gate()


main(check)
