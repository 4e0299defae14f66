"""By `PUT`, a scheduler takes a renumbered case if `interfaces.csv` has gone over to its numbers, and only then.

The list comes twice with the new numbers. With `--back` its second revision has the old ones again, and the case must be refused.
With `--restart` the case goes to a scheduler that saw neither change. With `--control` the list comes once.
"""

import sys

from harness import CONTROL, Stuck, main, two_lines

CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; {0} 1 0 0 0 0 1 1 0 110 1 1.06 0.95; {1} 2 90 5 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 0; {1} 0 0 100 -100 1.02 100 1 200 0];
mpc.branch = [1 {0} 0.004 0.02 0 50 0 0 0 0 1 -360 360; 1 {1} 0.005 0.03 0 100 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0; 2 0 0 3 0.01 90 0];
mpc.bus_name = {{'North'; 'Mill'; 'Town'}};
"""
ONE, OTHER = "scheduler-1", "scheduler-2"


def check():
    two_lines.CASE = CASE.format(2, 3)
    x = two_lines.TwoLines()
    goes_back = "--back" in sys.argv and not CONTROL
    lists = ["area,bus\na001,3\n", f"area,bus,note_why\na001,{2 if goes_back else 3},checked\n"]
    if "--restart" in sys.argv:
        x.stop(OTHER)
    for revision, text in enumerate(lists[: 1 if CONTROL else 2], 1):
        if (answer := x.put(ONE, f"interfaces@{revision}.csv", text, 20))[0] != 200:
            raise Stuck(f"interfaces@{revision}.csv got {answer}")
    if "--restart" in sys.argv:
        x.start(OTHER)
        x.expect("its start", lambda: x.health(OTHER)[0] == 200)
    answer = x.put(OTHER, "transmission@1.m", CASE.format(3, 2), 20)
    if answer[0] not in (200, 422):
        raise Stuck(f"the case got {answer}")
    return answer[0] == (422 if goes_back else 200), f"the case got {answer}"


main(check)
