"""Payments of exactly half a cent are rounded up or down by floating-point chance, so no rule reproduces them.

At a price of 20, moves of 0.303 and 0.345 MW are worth 1.515 and 1.725. With --control they are 0.0004 MW more.
"""

from decimal import ROUND_HALF_DOWN, ROUND_HALF_EVEN, ROUND_HALF_UP, Decimal

from harness import CONTROL, main
from harness.books import Paid, show

MOVES = [0.303 + 0.0004 * CONTROL, 0.345 + 0.0004 * CONTROL]


def check():
    site = Paid()
    site.pass_gate(0)
    for period, move in enumerate(MOVES):
        site.read_charge()
        site.pass_gate(period + 1)
        site.go_to(period + 1)
        plan = float(site.statement()[period]["plan_mw"])
        site.send_rows([(site.at(period + 1), plan - move, 0)])
    lines = site.statement()
    show(lines)
    cell = lambda period, name: Decimal(lines[period][name])
    exact = [
        (cell(n, "plan_mw") - cell(n, "metered_mw")) / 4 * cell(n, "price_per_mwh") for n in (0, 1)
    ]
    paid = [cell(n, "payment") for n in (0, 1)]
    rules = ROUND_HALF_UP, ROUND_HALF_EVEN, ROUND_HALF_DOWN
    holds = any(paid == [it.quantize(Decimal("0.01"), rule) for it in exact] for rule in rules)
    return holds, ", and ".join(f"{a.normalize()} is paid as {b}" for a, b in zip(exact, paid))


main(check)
