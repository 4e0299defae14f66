"""Energy that a battery keeps back is paid once, unless `state` is lost (docs/statements.md, docs/area.md#stores).

As payments/held-energy-is-paid-every-cycle.py, but the area's machine is down for five minutes of period 1, and reboots.
It keeps its `state`. The battery is next read one cycle later. The control's area is stopped as long, with no reboot.
"""

import time

from harness import TOP, iso, mounts, rows
from harness.one_area import Site
from harness.plant import battery
from harness.script import CONTROL, Stuck, main, say

PERIODS, PRICE, HELD = 5, 500, 0.125


def check():
    def order(site):
        span = f"{iso(site.at(0))},{iso(site.at(PERIODS + 1))}"
        site.deliver("scheduler", "orders.csv", f"area,from,until,min_mw,max_mw\nt,{span},1.001,\n")

    site = Site([battery("store", 2, 2, HELD) | {"profile": "half"}], prepare=order)
    for period in range(PERIODS + 1):
        site.read_meter() if period == 2 else site.read()
        site.pass_gate(period)
        site.go_to(period)
        site.read_meter()
        if period == 1:
            time.sleep(1)
            before = site.view("t").status.incarnation
            site.stop("area")
            site.go_to(period, 5)
            site.start("area") if CONTROL else mounts.reboot(site, "area")
            site.expect("a start", lambda: site.view("t").status.incarnation > before)
            time.sleep(2)
        site.go_to(period, 5)
        if abs(site.plant.energy["store"] - HELD) > 0.002:
            raise Stuck(f"the battery didn't rest in period {period}")
    time.sleep(1)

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
