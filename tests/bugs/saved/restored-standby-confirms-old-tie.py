"""B4, B11, by the steps for a restore. The standby of `u` is down when the hydro plant moves to `u`.

After the restore the standby starts first. --control: the copy that was active does.
"""

import time

from harness import CONTROL, main
from harness.tied import Tied


def check():
    x = Tied()
    x.start_with_spare()

    def deliver_again():
        time.sleep(3)
        for copy in "u", "spare":
            x.deliver(copy, "profiles.csv", x.held("t", "profiles.csv"))

    time.sleep(3)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.stop("spare")
    x.take_hydro("u")
    x.wipe("spare")
    x.restore_all()
    first, second = ("u", "spare") if CONTROL else ("spare", "u")
    x.start_areas("t", first)
    x.expect("the areas", lambda: all(x.view(it).status.incarnation > 1 for it in "tu"))
    deliver_again()
    is_safe, line = x.judge_unless_it_holds()
    if not is_safe:
        return False, line
    x.start_areas(second)
    deliver_again()
    x.wait_for_summaries()
    return x.judge_next_gate()


main(check)
