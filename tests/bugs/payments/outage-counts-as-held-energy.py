"""docs/area.md: the area counts how much more a battery holds "than it would if nobody had asked anything of it".
docs/statements.md: its plan is "what it would give if nobody had ever asked", and only moves from the plan are paid.

A battery has the energy for three periods of its plan. It goes out of service just after period 0's schedule has passed,
and comes back in period 2, still with all of it. So its plan runs in periods 3 to 5, and an order that asks only for that
must cost nothing. With --control there is no outage, and the plan and the order are for periods 0 to 2.
"""

from harness import TOP, iso, rows
from harness.one_area import Site
from harness.plant import battery
from harness.script import CONTROL, Stuck, main, say

HOLDS, FIRST = 0.39, 0 if CONTROL else 3


def check():
    def list_out(text):
        if site.ack("area", site.deliver("area", "outages.csv", text))[0] != 200:
            raise Stuck("outages.csv was refused")
        site.wait_for_summary()

    site = Site([battery("store", 1, 2, HOLDS) | {"profile": "half"}])
    for period in range(FIRST + 4):
        if period == FIRST:
            span = f"{iso(site.at(FIRST))},{iso(site.at(FIRST + 3))}"
            order = f"area,from,until,min_mw,max_mw\nt,{span},,0.502\n"
            site.ack("scheduler", site.deliver("scheduler", "orders.csv", order))
        site.read()
        site.pass_gate(period)
        if period == 0 and not CONTROL:
            list_out("id\nstore\n")
            site.expect("the withdrawal", lambda: "store" not in site.orders(0))
        site.go_to(period, -0.05)
        site.read_meter()
        site.go_to(period)
        site.read_meter()
        site.go_to(period, 5)
        if period == 2 and not CONTROL:
            list_out("id\n")
            if abs(site.plant.energy["store"] - HOLDS) > 0.002:
                raise Stuck("the battery moved during its outage")
    site.expect("the last reading", lambda: site.read() or site.has_summary("t"))

    span = ["--from", iso(site.at(0)), "--until", iso(site.at(FIRST + 3))]
    site.flexgate("statement", *span, "--out", "statement")
    lines = rows(TOP / "statement/statement.csv")
    for it in lines:
        say(*(it[name] for name in ("time", "plan_mw", "setpoint_mw", "metered_mw", "payment")))
    plans = [round(float(it["plan_mw"]), 2) for it in lines[FIRST:]]
    paid = sum(float(it["payment"] or 0) for it in lines[FIRST:])
    return max(
        plans
    ) < 0.55 and paid < 5, f"the plans are {plans} MW (due: 0.5 each), and it was paid {paid:.2f}"


main(check)
