"""While a refused network is in the folder, a list that may have its numbers waits for it. One that goes on with the old numbers counts.

A careless export of the case has two buses' numbers traded, and is refused. The outage feed, which
knows nothing of it, takes the line `bus:1-3` out. The export is then withdrawn, by the old case under a higher revision.
The outage must count by then at the latest. With `--control` the export is only damaged, and renumbers nothing.
"""

import time

from harness import CONTROL, Stuck, main, two_lines, until

CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; {0} 1 0 0 0 0 1 1 0 110 1 1.06 0.95; {1} 2 90 5 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 0; {1} 0 0 100 -100 1.02 100 1 200 0];
mpc.branch = [1 {0} 0.004 0.02 0 50 0 0 0 0 1 -360 360; 1 {1} 0.005 0.03 0 100 0 0 0 0 1 -360 360; {0} {1} 0.006 0.04 0 50 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0; 2 0 0 3 0.01 90 0];
mpc.bus_name = {{'North'; 'Mill'; 'Town'}};
"""
ONE = "scheduler-1"


def check():
    two_lines.CASE = old = CASE.format(2, 3)
    x = two_lines.TwoLines()
    x.expect("its first start", lambda: not (x.folder(ONE) / "input/transmission.m").exists())
    export = old.replace("0.004", "O.004") if CONTROL else CASE.format(3, 2)
    if (answer := x.ack(ONE, x.deliver(ONE, "transmission.m", export)))[0] != 422:
        raise Stuck(f"the export got {answer}")
    time.sleep(2)
    outage = x.deliver(ONE, "outages.csv", two_lines.NO_OUTAGES + "branch,bus:1-3,,\n")
    x.ack(ONE, outage)
    time.sleep(2)
    if (answer := x.ack(ONE, x.deliver(ONE, "transmission.m", old)))[0] != 200:
        raise Stuck(f"the old case got {answer}")
    until(lambda: x.ack(ONE, outage)[0] == 200, 20)
    flow = x.first_flows(x.gate()).get("2")
    return not flow, (
        f"the schedule puts {flow} MW on the line that is out; the list has {x.ack(ONE, outage)},"
        f" and /health is {x.health(ONE)[0]}"
    )


main(check)
