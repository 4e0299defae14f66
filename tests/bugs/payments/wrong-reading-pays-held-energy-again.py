"""docs/statements.md: energy that a battery keeps back "is paid once, however long it is kept".

As payments/held-energy-is-paid-every-cycle.py, but the reading before period 1's gate says that the battery is empty.
The next is right again, and the same 0.125 MWh is paid in period 2 too. The control's readings are all right.
"""

from harness import TOP, iso, rows
from harness.formats import charge_text
from harness.one_area import Site
from harness.plant import battery
from harness.script import CONTROL, Stuck, main, say

PERIODS, PRICE, HELD = 4, 500, 0.125


def check():
    def order(site):
        span = f"{iso(site.at(0))},{iso(site.at(PERIODS + 1))}"
        site.deliver("scheduler", "orders.csv", f"area,from,until,min_mw,max_mw\nt,{span},1.001,\n")

    def read(mwh):
        text = charge_text(iso(round(site.now(), 3)), {"store": f"{mwh:.6f}"})
        if site.ack("area", site.deliver("area", "charge.csv", text))[0] != 200:
            raise Stuck("charge.csv was refused")

    site = Site([battery("store", 1, 2, HELD) | {"profile": "half"}], prepare=order)
    for period in range(PERIODS + 1):
        read(0 if period == 1 and not CONTROL else site.plant.energy["store"])
        site.pass_gate(period)
        site.go_to(period)
        site.read_meter()
        site.go_to(period, 5)
        if abs(site.plant.energy["store"] - HELD) > 0.01:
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
