"""B4, and docs/standby.md: a copy that has missed a delivery doesn't run on without it. By the steps for a restore.

The standby is down when an outage is delivered. After the restore it is started just before the other copy, and stays
active on its old list beside that one. --control: the other starts first. --first-list: there was no list before.
"""

import time
from signal import SIGTERM
from sys import argv

from harness import CONTROL, iso, main, records, rows, until
from harness.formats import charge_text, meter_text
from harness.room import Room, loading


def check():
    x = Room()
    x.add_standby("t", "spare")

    def read(copy):
        x.deliver(copy, "meter.csv", meter_text(iso(x.now()), 1.9, 0))
        x.deliver(copy, "charge.csv", charge_text(iso(x.now()), {"store": 20}))

    if "--first-list" not in argv:
        x.deliver("t", "outages.csv", "id\n")
    read("t")
    x.start("t")
    x.wait_for_summaries()
    x.start("spare")
    x.expect("the standby", lambda: x.view("t").status.has_standby)
    time.sleep(3)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.stop("spare", how=SIGTERM)
    time.sleep(12)
    x.deliver("t", "outages.csv", "id\nhydro\n")
    x.wait_for_summaries()

    x.stop_all(SIGTERM)
    for who in *x.members, "t", "spare":
        x.wipe(who)
    for n in x.members:
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, "scheduler")
    x.leader()
    x.point_admin(x.members)
    first, second = ("t", "spare") if CONTROL else ("spare", "t")
    x.start(first)
    x.expect("its claim", lambda: x.view("t").status.incarnation > 1)
    x.start(second)
    x.expect("their link", lambda: x.view("t").status.has_standby)
    time.sleep(10)
    read(first)
    time.sleep(5)
    if not until(lambda: x.has_summary("t"), 10):
        return False, f"it holds: {x.status(first)['refused']}"
    cycle = x.gate()
    verdict = records.Verdict.Name(x.expect("it", lambda: x.results("t").get(cycle)).verdict)
    now = x.expect("outputs", lambda: rows(x.state(first) / "outputs/now.csv"))[0]
    load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=False)
    refused = {it: list(x.status(it)["refused"]) for it in (first, second)}
    return load < 1.02, f"{verdict}; line at {load:.0%}; refused: {refused}"


main(check)
