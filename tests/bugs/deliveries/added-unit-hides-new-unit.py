"""docs/scheduler.md: a row that a rolling forecast lacks comes from an earlier one. "If a new case and a new forecast have
since restated a profile's unit, such a row is restated too."

A wind farm gives 0.8 MW all day. A new case restates its rating from 2 to 8 MW, and the next forecast, which has dropped the
cycle's first row, says 0.1 in place of 0.4. That case also has a second, small turbine at the same bus, on the same profile.
--split: in its place, the new case lists the farm as two units of 4 MW. --control: it has the one farm alone.
"""

import sys

from harness import CONTROL, Stuck, iso, main
from harness.formats import PERIOD_S, rows
from harness.tied import Tied

CASE = """function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.06 0.95; 2 1 5 1 0 0 1 1 0 110 1 1.06 0.95];
mpc.gen = [1 0 0 100 -100 1.02 100 1 200 -100{}];
mpc.branch = [1 2 0.005 0.02 0 100 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 40 0{}];
"""
RATINGS = [8] if CONTROL else [4, 4] if "--split" in sys.argv else [8, 0.4]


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

    def forecast(first, wind):
        lines = (f"{iso(x.first + PERIOD_S * n)},1,{wind}\n" for n in range(first, 130))
        send("profiles.csv", "time,load,wind\n" + "".join(lines))

    def case(ratings):
        plants = "".join(f"; 2 0 0 0 0 1.02 100 1 {it} 0" for it in ratings)
        send("units.csv", "generator,limit_profile\n")  # Its row would not say which unit is meant.
        send("transmission.m", CASE.format(plants, "; 2 0 0 3 0 0 0" * len(ratings)))
        units = "".join(f"{2 + n},wind\n" for n in range(len(ratings)))
        send("units.csv", "generator,limit_profile\n" + units)

    x.wait_for_summaries()
    forecast(-1, 0.4)
    case([2])
    forecast(0, 0.4)
    case(RATINGS)
    forecast(1, 0.1)
    cycle = x.gate()
    file = x.folder("scheduler") / "outputs/generators.csv"
    table = [it for it in x.expect("the outputs", lambda: rows(file)) if it["generator"] != "1"]
    times = sorted({it["time"] for it in table})[:3]
    given = [round(sum(float(it["p_mw"]) for it in table if it["time"] == t), 3) for t in times]
    due = 0.1 * sum(RATINGS)
    line = f"the wind gives {due:.2f} MW all day, and cycle {cycle} schedules {given}"
    return abs(given[0] - due) < 0.05, line


main(check)
