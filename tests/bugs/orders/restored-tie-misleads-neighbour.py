"""B4, B11, by the manual's steps for a restore: no step repeats the ties' switches since the backup.

After the backup, `u` reports that it now feeds the hydro plant. After the restore, `t`'s operator starts its area
one gate before `u`'s does. --control: both start at once.
"""

import time
from signal import SIGTERM

from harness import CONTROL, TOP, iso, main, records, rows, until
from harness.formats import charge_text, meter_text
from harness.room import Room, loading


def check():
    x = Room(("t", "u"))
    config = TOP / "t/config.toml"
    config.write_text(x.listeners("t") + config.read_text())

    def start(*areas):
        for area in areas:
            x.deliver(area, "meter.csv", meter_text(iso(x.now()), 1.9, 0))
            x.deliver(area, "charge.csv", charge_text(iso(x.now()), {"store": 20}))
        x.start(*areas)

    start("t", "u")
    x.expect("the areas", lambda: all(x.view(it).status.incarnation for it in x.areas))
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.wait_for_summaries()
    x.deliver("u", "ties.csv", f"time,tie,feeder\n{iso(x.now())},hydro,u\n")
    x.expect("the receipt", (TOP / "u/input/ties.saved.csv").exists)
    assert x.view("t").ties["hydro"].feeder == "u"

    x.stop_all(SIGTERM)
    for who in *x.members, *x.areas:
        x.wipe(who)
    for n in x.members:
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, "scheduler")
    x.leader()
    x.point_admin(x.members)
    start(*x.areas[: 2 if CONTROL else 1])
    x.expect("the area", lambda: x.view("t").status.incarnation > 1)
    time.sleep(5)
    if not until(lambda: x.has_summary("t"), 20):
        return True, "it holds"
    cycle = x.gate()
    result = x.expect("the result", lambda: x.results("t").get(cycle))
    now = x.expect("outputs", lambda: rows(x.state("t") / "outputs/now.csv"))[0]
    load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=False)
    feeder, verdict = x.view("t").ties["hydro"].feeder, records.Verdict.Name(result.verdict)
    return load < 1.02, f"feeder {feeder}; {verdict}; line at {load:.0%}; /health {x.health('t')}"


main(check)
