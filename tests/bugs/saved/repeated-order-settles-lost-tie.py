"""B4, B11, by the steps for a restore: step 3 repeats an old `set-feeder`, which must not end the wait for the neighbour.

--add-tie: the order that is repeated is the `add-tie`. --control: it came before the backup, so none is repeated.
"""

from sys import argv

from harness import CONTROL, iso, main
from harness.tied import Tied


def check():
    x = Tied()
    order = ["set-feeder", "hydro", "t", "--at", iso(x.now() - 30)]
    if "--add-tie" in argv:
        x.flexgate("admin", "remove-tie", "hydro", "--note", "not built yet")
        order = ["add-tie", "hydro", "--feeder", "t", "--neighbour", "u"]
    else:
        x.flexgate("admin", "set-feeder", "hydro", "u", "--at", iso(x.now() - 60))
    if CONTROL:
        x.flexgate("admin", *order)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    if not CONTROL:
        x.flexgate("admin", *order)
    x.start_areas("t", "u")
    x.wait_for_summaries()
    x.take_hydro("u")
    x.restore_all()
    if not CONTROL:
        x.flexgate("admin", *order)
    x.start_areas("t")
    x.expect("the area", lambda: x.view("t").status.incarnation)
    return x.judge_unless_it_holds()


main(check)
