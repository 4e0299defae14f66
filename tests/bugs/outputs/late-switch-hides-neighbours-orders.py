"""A section with a battery passes from area u to t at minute 1, and that is reported at minute 9, with its true time.

Until then u's rows tell the battery to give power, and it does. Its last reading is from minute 2.
Area t must not count on the charge that went since. With `--control` the switch is reported at once.
With `--unheard` t reports it at once, but u has been killed, and t has no rows of its own until minute 9.
"""

import sys
import time

from harness import CONTROL, TOP, Stuck, main, yard
from harness.documents import write_plain
from harness.formats import iso, rows_if_any, unix
from harness.plant import battery

UNHEARD = "--unheard" in sys.argv
TIES = 'ties = [{ tie = "k", branch = 2 }]'


def orders(plant, period):
    """The battery obeys whichever area has a row for it."""
    files = (
        TOP / area / "state/outputs" / it
        for area in ("u", "area")
        for it in ("now.csv", "running.csv")
    )
    rows = (row for it in files for row in rows_if_any(it) if unix(row["time"]) == plant.at(period))
    return {it["id"]: complex(float(it["p_mw"]), float(it["q_mvar"])) for it in rows}


def check():
    lines = [(1, 2, 0.001, 0.002, 2), (2, 3, 0.001, 0.002, 3)]
    x = yard.site([battery("s", 2, 1, 0.48) | dict(bus=3)], lines=lines, orders=orders)
    x.stop("area")
    x.configure("u", f'folder = "input"\nstate = "state"\n{TIES}\n', "area:u")
    write_plain(TOP / "area/input", TOP / "u/input")
    x.deliver("u", "area.toml", yard.settings().replace('"t"', '"u"'))
    x.load[0] = 3.4
    x.deliver("u", "profiles.csv", yard.forecast_text(x, -2))
    x.load[0] = 1.0
    x.flexgate(
        "admin", "apply", "u/input", "--base", "1,0", "--section", "k=0,0", "--out", "u.toml"
    )
    x.flexgate("admin", "enrol", "u.toml", "--operator", "op")
    x.flexgate("admin", "add-tie", "k", "--feeder", "u", "--neighbour", "t")
    x.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nu,2\n")
    config = x.folder("area") / "config.toml"
    config.write_text(f"{TIES}\n{config.read_text()}")
    x.start("area", "u")
    x.expect("u's summary", lambda: x.has_summary("u"))
    x.pass_gate(0)
    x.expect("u's rows", lambda: x.orders(0))

    def report():
        switch = f"time,tie,feeder\n{iso(x.at(0, 1))},k,t\n"
        x.deliver("area" if UNHEARD else "u", "ties.csv", switch)
        time.sleep(3)

    x.go_to(0, 1)
    time.sleep(2)
    if UNHEARD:
        x.deliver("area", "outages.csv", "id\nmisspelt\n")
        if not CONTROL:
            x.stop("u")
    if CONTROL or UNHEARD:
        report()
    x.go_to(0, 2)
    x.read()
    x.go_to(0, 9)
    time.sleep(2)
    if UNHEARD:
        x.deliver("area", "outages.csv", "id\n")
    elif not CONTROL:
        report()
    if x.view("t").ties["k"].feeder != "t":
        raise Stuck("the switch was not saved")
    x.load[1] = 3.4
    x.forecast()
    time.sleep(2)
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    time.sleep(3)
    lack = x.plant.overdraft(1)
    x.go_to(1, 14)
    time.sleep(2)
    return lack < 0.005, (
        f"t's next schedule {verdict}, and its rows {x.orders(1)} overdraw the battery by {lack:.3f} MWh; "
        f"at minute 14 its line is at {x.loading():.0%}; {yard.signs(x)}"
    )


main(check)
