"""docs/statements.md: energy that a battery keeps back "is paid once, however long it is kept".

As payments/held-energy-is-paid-every-cycle.py, but outages.csv lists the battery for half a minute of period 0.
The same 0.125 MWh is then paid in period 1 again. The control's outages.csv is delivered empty.
"""

import time

from harness import TOP, iso, rows
from harness.one_area import Site
from harness.plant import battery
from harness.script import CONTROL, Stuck, main, say

PERIODS, PRICE, HELD = 3, 500, 0.125


def check():
    def order(site):
        span = f"{iso(site.at(0))},{iso(site.at(PERIODS + 1))}"
        site.deliver("scheduler", "orders.csv", f"area,from,until,min_mw,max_mw\nt,{span},1.001,\n")

    def list_out(text, is_out):
        if site.ack("area", site.deliver("area", "outages.csv", text))[0] != 200:
            raise Stuck("outages.csv was refused")
        is_told = lambda: "store" in site.orders(0)
        site.expect("the outputs", lambda: site.has_summary("t") and is_told() != is_out)

    site = Site([battery("store", 1, 2, HELD) | {"profile": "half"}], prepare=order)
    for period in range(PERIODS + 1):
        site.read()
        site.pass_gate(period)
        site.go_to(period)
        site.read_meter()
        if period == 0:
            site.go_to(period, 4)
            list_out("id\n" if CONTROL else "id\nstore\n", not CONTROL)
            site.go_to(period, 4.5)
            site.ack("area", site.deliver("area", "outages.csv", "id\n"))
            time.sleep(2)
            say("after the outage, period 0 has", site.orders(0))
        site.go_to(period, 5)
        if abs(site.plant.energy["store"] - HELD) > 0.002:
            raise Stuck(f"the battery didn't rest in period {period}")
    site.expect("the last reading", lambda: site.read() or site.has_summary("t"))

    span = ["--from", iso(site.at(0)), "--until", iso(site.at(PERIODS))]
    site.flexgate("statement", *span, "--out", "statement")
    lines = rows(TOP / "statement/statement.csv")
    for it in lines:
        say(*(it[name] for name in ("time", "plan_mw", "setpoint_mw", "metered_mw", "payment")))
    paid = sum(float(it["payment"] or 0) for it in lines)
    if paid < 0.5 * HELD * PRICE:
        raise Stuck(f"the area was paid only {paid:.2f}")
    return (
        paid < 1.1 * HELD * PRICE,
        f"it was paid for {paid / PRICE:.3f} MWh, and kept back {HELD}",
    )


main(check)
