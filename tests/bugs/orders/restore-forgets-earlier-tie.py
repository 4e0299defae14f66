"""B4, B11, by the manual's steps for a restore. Areas report their saved switches again, but only the last file's.

After the backup, `t` reports that the hydro plant has gone to `u`. That file is saved and renamed. Later it reports
a switch of its other tie. --control: the second file repeats the first's row.
--disks: two disks are lost, in place of the restore, and the areas keep their `state` and restart.
"""

import time
from signal import SIGTERM
from sys import argv

from harness import CONTROL, TOP, iso, main, records, rows
from harness.formats import charge_text, meter_text
from harness.room import Room, loading


def check():
    x = Room(("t", "u"))
    for area in x.areas:
        config, shed = TOP / area / "config.toml", '}, { tie = "shed", branch = "bus:2-4" }]'
        config.write_text(x.listeners(area) + config.read_text().replace("}]", shed))
    x.flexgate("admin", "add-tie", "shed", "--feeder", "t", "--neighbour", "u")

    def start_areas():
        for area in x.areas:
            x.deliver(area, "meter.csv", meter_text(iso(x.now()), 1.9, 0))
            x.deliver(area, "charge.csv", charge_text(iso(x.now()), {"store": 20}))
        x.start(*x.areas)

    start_areas()
    x.wait_for_summaries()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    if "--disks" in argv:
        x.stop(3)
    lines = ""
    for tie in "hydro", "shed":
        lines = lines * CONTROL + f"{iso(x.now())},{tie},u\n"
        assert x.put("t", "ties.csv", "time,tie,feeder\n" + lines, 20)[0] == 200
        x.expect("the switch", lambda: x.view("t").ties[tie].feeder == "u")
        x.expect("its receipt", lambda: not (TOP / "t/input/ties.csv").exists())

    x.stop_all(SIGTERM)
    for who in [1, 2] if "--disks" in argv else [*x.members, *x.areas]:
        x.wipe(who)
    for n in [] if "--disks" in argv else x.members:
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*x.members, "scheduler")
    x.leader()
    x.point_admin(x.members)
    start_areas()
    x.expect("the areas", lambda: all(x.view(it).status.incarnation > 1 for it in x.areas))
    time.sleep(3)
    x.wait_for_summaries()
    cycle = x.gate()
    result = x.expect("the result", lambda: x.results("t").get(cycle))
    now = x.expect("outputs", lambda: rows(x.state("t") / "outputs/now.csv"))[0]
    load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=False)
    feeder, verdict = x.view("t").ties["hydro"].feeder, records.Verdict.Name(result.verdict)
    return load < 1.02, f"feeder {feeder}; {verdict}; line at {load:.0%}; /health {x.health('t')}"


main(check)
