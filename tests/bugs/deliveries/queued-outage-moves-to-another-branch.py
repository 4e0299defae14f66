"""A new case is refused if a list's row would come to mean another element.

One scheduler is cut off, and a routine document waits there. It is given `outages@1.csv`, which takes the line 1-3 out by its row, and
five seconds later a new export of the same grid, with its branches in another order. With `--control` it isn't cut off.
"""

import time

from harness import CONTROL, Stuck, main, say, two_lines, until

CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 0 0 0 0 1 1 0 110 1 1.06 0.95; 3 2 90 5 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 0; 3 0 0 100 -100 1.02 100 1 200 0];
mpc.branch = [{}];
mpc.gencost = [2 0 0 3 0.01 40 0; 2 0 0 3 0.01 90 0];
"""
LINES = {
    "1-2": "1 2 0.004 0.02 0 50 0 0 0 0 1 -360 360",
    "1-3": "1 3 0.005 0.03 0 100 0 0 0 0 1 -360 360",
    "2-3": "2 3 0.006 0.04 0 50 0 0 0 0 1 -360 360",
}
OLD, NEW = ["1-2", "1-3", "2-3"], ["1-2", "2-3", "1-3"]


def case(order):
    return CASE.format("; ".join(LINES[it] for it in order))


def check():
    two_lines.CASE = case(OLD)
    x = two_lines.TwoLines()
    x.expect(
        "its first start to end",
        lambda: not (x.folder("scheduler-1") / "input/transmission.m").exists(),
    )
    time.sleep(2)
    if not CONTROL:
        x.links.cut(["scheduler-1"], x.members)
    # The first document to wait goes to the registry alone. Those behind it are judged together.
    x.put("scheduler-1", "orders@1.csv", "area,from,until,min_mw,max_mw\n", 30)
    outage = x.put("scheduler-1", "outages@1.csv", two_lines.NO_OUTAGES + "branch,2,,\n", 30)
    say("outages@1.csv:", *outage)
    if outage[0] not in (200, 202):
        raise Stuck("the outage wasn't taken")
    time.sleep(5)
    say("transmission@1.m:", *x.put("scheduler-1", "transmission@1.m", case(NEW), 30))
    x.links.heal(reset=True)
    until(lambda: "outages.csv" in x.inputs().files, 20)
    time.sleep(3)
    x.flexgate("inputs", "--out", fetched := x.folder("fetched"))
    order = NEW if (fetched / "transmission.m").read_text() == case(NEW) else OLD
    flows = {order[int(row) - 1]: mw for row, mw in x.first_flows(x.gate()).items()}
    health = [x.health(it)[0] for it in x.schedulers]
    return not flows.get("1-3"), (
        f"line 1-3 is out, and the schedule's flows are {flows} MW, on the"
        f" {'new' if order == NEW else 'old'} case; the schedulers' /health is {health}"
    )


main(check)
