"""docs/scheduler.md: a row that a rolling forecast lacks "comes from the highest earlier revision that has it".
It is restated only if a new case and forecast "have since restated a profile's unit".

Two wind farms of 2 MW share the profile `wind`. One is taken out of the case. The next rolling forecast has dropped the
cycle's first row. It says 0.4 for the coming six hours, just as before, and a gale of 0.9 later. No unit has changed,
so the remaining farm has 0.8 MW in the first period. --added: a farm is added, and the later hours turn calm.
--control: the same forecasts, and the case doesn't change.
"""

import sys

from harness import CONTROL, Stuck, iso, main
from harness.formats import PERIOD_S, rows
from harness.tied import Tied

ADDED = "--added" in sys.argv
CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 5 1 0 0 1 1 0 110 1 1.06 0.95; 3 1 0 0 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 -100; 2 0 0 0 0 1.02 100 1 2 0{}];
mpc.branch = [1 2 0.005 0.02 0 100 0 0 0 0 1 -360 360; 2 3 0.005 0.02 0 100 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0; 2 0 0 3 0 0 0{}];
"""
if ADDED:  # In so small a grid, a new generator at a third bus would pass for a renumbering.
    CASE = CASE.replace("; 3 1 0 0 0 0 1 1 0 110 1 1.06 0.95", "")
    CASE = CASE.replace("; 2 3 0.005 0.02 0 100 0 0 0 0 1 -360 360", "")
ONE = CASE.format("", ""), "generator,limit_profile\n2,wind\n"
TWO = (
    CASE.format(f"; {1 if ADDED else 3} 0 0 0 0 1.02 100 1 2 0", "; 2 0 0 3 0 0 0"),
    ONE[1] + "3,wind\n",
)


def check():
    x = Tied()
    x.stop("scheduler")
    config = x.folder("scheduler") / "config.toml"
    config.write_text('outputs = "outputs"\n' + config.read_text())
    x.start("scheduler")
    x.start_areas("t", "u")

    def send(file, text):
        if (answer := x.ack("scheduler", x.deliver("scheduler", file, text)))[0] != 200:
            raise Stuck(f"{file} got {answer}")

    def forecast(first, later):
        lines = (
            f"{iso(x.first + PERIOD_S * n)},1,{0.4 if n < 24 else later}\n"
            for n in range(first, 130)
        )
        send("profiles.csv", "time,load,wind\n" + "".join(lines))

    x.wait_for_summaries()
    old, new = (ONE, TWO) if ADDED else (TWO, ONE)
    forecast(-1, 0.4)
    send("transmission.m", old[0])
    send("units.csv", old[1])
    forecast(0, 0.4)
    both = [("transmission.m", new[0]), ("units.csv", new[1])]
    for document in [] if CONTROL else both if ADDED else both[::-1]:
        send(*document)
    forecast(1, 0.1 if ADDED else 0.9)
    cycle = x.gate()
    file = x.folder("scheduler") / "outputs/generators.csv"
    table = x.expect("the generators' outputs", lambda: rows(file))
    given = [round(float(it["p_mw"]), 3) for it in table if it["generator"] == "2"][:3]
    return abs(
        given[0] - 0.8
    ) < 0.02, f"every forecast gives the farm 0.8 MW at first, and cycle {cycle} schedules {given}"


main(check)
