"""A dropped row comes from the latest forecast that was in force and has it, or from none (docs/scheduler.md).

The cycle's first period has load 0.8, and the next forecast drops that row. An administrator then delivers a file
that lacks a profile which loads.csv names, and the schedulers undo it. --control: no such file.
--spare: instead, the forecast with 0.8 was accepted with an unused column in percent, which a list names later.
--shifted: instead, the newest forecast (0.8 throughout) has its rows a second after each quarter-hour.
--chain: instead, short forecasts roll over a long one.
--new: instead, a list names a profile that starts with the second period.
--replaced: instead, the administrator replaces the bad file before a scheduler can undo it.
"""

import signal
import time
from sys import argv

from harness import CONTROL, Stuck, iso, main, rows, unix, until
from harness.two_lines import TwoLines

NAME = "scheduler-1"


def check():
    x = TwoLines("[clock]\npublish_within_s = 10\n")
    start = unix(x.cycle().start)

    def table(names, cells, periods, shift=0):
        return f"time,{names}\n" + "".join(
            f"{iso(start + 900 * n + shift)},{cells}\n" for n in periods
        )

    def put(text, name="profiles.csv"):
        if (answer := x.put(NAME, name, text, 30))[0] != 200:
            raise Stuck(f"{name} was refused: {answer}")

    if "--spare" in argv:
        put(table("load", "0.1", range(8)))
        put(table("load,wind", "0.8,0.9" if CONTROL else "0.8,90", range(8)))
        put(table("load,wind", "0.8,0.9", range(1, 9)))
        put("generator,limit_profile\n2,wind\n", "units.csv")
    elif "--shifted" in argv:
        put(table("load", "0.1", range(8)))
        put(table("load", "0.8", range(8), 0 if CONTROL else 1))
    elif "--chain" in argv:
        put(table("load", "0.8", range(-2, 20)))
        if not CONTROL:
            put(table("load", "0.8", range(-1, 1)))
        put(table("load", "0.8", range(2)))
    elif "--new" in argv:
        put(table("load", "0.8", range(4)))
        put(table("load,town", "0.8,0.1", range(1, 5)))
        if not CONTROL:
            put("bus,profile\n2,town\n", "loads.csv")
    elif "--replaced" in argv:
        put(table("load,town", "0.8,1", range(4)))
        put("bus,profile\n1,town\n", "loads.csv")
        for name in x.schedulers:
            x.running[name].send_signal(signal.SIGSTOP)
        first = ("load,town", "0.9,1") if CONTROL else ("load", "0.1")
        x.deliver_inputs("profiles.csv", table(*first, range(4)), time.time())
        x.deliver_inputs("profiles.csv", table("load,town", "0.8,1", range(1, 5)), time.time())
        for name in x.schedulers:
            x.running[name].send_signal(signal.SIGCONT)
    else:
        put(table("load,town", "0.8,1", range(4)))
        put("bus,profile\n1,town\n", "loads.csv")
        put(table("load,town", "0.8,1", range(1, 5)))
        if not CONTROL:
            good = x.inputs().files["profiles.csv"].digest
            x.deliver_inputs("profiles.csv", table("load", "0.1", range(4)), time.time())
            x.expect("its undoing", lambda: x.inputs().files["profiles.csv"].digest == good)
    x.close()
    ended = until(lambda: x.ended(1), 40, 0.2)
    if not ended.HasField("schedule"):
        is_unknown = not CONTROL and bool({"--spare", "--shifted", "--new", "--replaced"} & {*argv})
        causes = [
            it for it in x.log(NAME).splitlines() if "can't publish" in it and "profiles.csv" in it
        ]
        return is_unknown and bool(causes), f"the cycle was skipped: {causes[:1]}"
    alarms = x.outputs(NAME, 1)["alarms"]
    made = rows(x.folder(NAME) / "outputs/generators.csv")
    mw = sum(float(it["p_mw"]) for it in made if it["time"] == made[0]["time"])
    return (
        mw > 70,
        f"{mw:.1f} MW for a load of 72; alarms {alarms} {list(ended.schedule.alarms)}; {x.health(NAME)}",
    )


main(check)
