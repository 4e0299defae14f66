"""B4, B11, docs/operations.md: after a restore, "an area with a tie has no outputs until its neighbour runs too".

The backup holds passed schedules that are still in force. --control: the tie never switches.
"""

import time
from signal import SIGTERM
from sys import argv

from harness import CONTROL, TOP, iso, main
from harness.formats import charge_text, meter_text, rows_if_any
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
    for _ in range(2):
        x.wait_for_summaries()
        cycle = x.gate()
        x.expect("the result", lambda: x.results("t").get(cycle))
    x.jump_to(x.first + 610)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    if not CONTROL:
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
    if "--short" in argv:  # The forecast has not been extended, so no summary can be made.
        lines = (TOP / "t/input/profiles.csv").read_text().splitlines(True)
        x.deliver("t", "profiles.csv", "".join(lines[:5]))
    if "--closed" in argv:  # It starts between a gate and its schedule.
        x.stop("scheduler")
        x.close()
    start("t")
    end, bad = time.time() + 16, []
    while time.time() < end:
        for now in rows_if_any(x.state("t") / "outputs/now.csv"):
            load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=CONTROL)
            bad += [(time.time(), load)] * (load > 1.02)
        time.sleep(0.005)
    return not bad, (
        bad and f"line at {bad[0][1]:.0%} for {bad[-1][0] - bad[0][0]:.2f} s"
    ) or "safe"


main(check)
