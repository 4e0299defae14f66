"""docs/area.md: the area counts how much more a battery holds "than it would if nobody had asked anything of it".
docs/statements.md: its plan is "what it would give if nobody had ever asked", and only moves from the plan are paid.

A battery follows its plan of 0.5 MW, and no schedule asks anything of it. It is out of service from minute 0.5 to minute 9
of period 0, which leaves it just the energy for periods 1 to 3. An order for period 3 asks only for that plan, so it must cost nothing.
With --control there is no outage, and the battery begins with that much more.
--list: no outage, but the rows go for the same minutes because `switching.csv` is invalid.
"""

import sys

from harness import TOP, iso, rows
from harness.one_area import Site
from harness.plant import battery
from harness.script import CONTROL, Stuck, main, say

OUT, BACK = 0.5, 9
HOLDS = 0.515 - (0 if CONTROL else 0.5 * (BACK - OUT) / 60)
FILE, BAD, GOOD = "outages.csv", "id\nstore\n", "id\n"
if "--list" in sys.argv:
    FILE, BAD, GOOD = "switching.csv", "branch,closed\nbus:7-9,0\n", "branch,closed\n"


def check():
    site = Site([battery("store", 1, 2, HOLDS) | {"profile": "half"}])
    for period in range(5):
        if period == 3:
            if site.plant.energy["store"] < 0.125 + 0.5 * 10 / 60:
                raise Stuck("the battery lacks the energy for period 3")
            order = f"area,from,until,min_mw,max_mw\nt,{iso(site.at(3))},{iso(site.at(4))},,0.502\n"
            site.ack("scheduler", site.deliver("scheduler", "orders.csv", order))
        site.read()
        site.pass_gate(period)
        site.go_to(period, -0.05)
        site.read_meter()
        site.go_to(period)
        site.read_meter()
        if period == 0 and not CONTROL:
            for minute, text in (OUT, BAD), (BACK, GOOD):
                site.go_to(0, minute)
                site.ack("area", site.deliver("area", FILE, text))
                site.expect("the rows", lambda: ("store" in site.orders(0)) == (text == GOOD))
        site.go_to(period, 5)
    site.expect("the last reading", lambda: site.read() or site.has_summary("t"))

    span = ["--from", iso(site.at(1)), "--until", iso(site.at(4))]
    site.flexgate("statement", *span, "--out", "statement")
    lines = rows(TOP / "statement/statement.csv")
    for it in lines:
        say(*(it[name] for name in ("time", "plan_mw", "setpoint_mw", "metered_mw", "payment")))
    plans = [round(float(it["plan_mw"]), 2) for it in lines]
    paid = sum(float(it["payment"] or 0) for it in lines)
    line = f"the plans of periods 1 to 3 are {plans} MW (due: 0.5 each), and it was paid {paid:.2f}"
    return max(plans) < 0.55 and paid < 15, line


main(check)
