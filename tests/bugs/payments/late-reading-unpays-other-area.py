"""A party's statement has the same figures as Northmark's, and a passed period is paid (docs/statements.md).

The script makes a scheduler's `Skip` and `Redate` itself, as when clocks fall behind for a while after an outage.
So a period that was scheduled, passed and read is skipped again. Then another area's late readings come for it.
In `--control` they don't. With `--own` a late reading comes from the paid area itself.
With `--leap` an administrator says that the clocks had been ahead, so the skip stands. In `--control` nobody does.
"""

import sys

from harness import CONTROL, PERIOD_S, calls, iso, main, records, unix
from harness.api import Caller
from harness.capped import Capped


def check():
    x = Capped(schedulers=1)
    first = unix(x.cycle().start)
    start = first + 8 * PERIOD_S
    x.issue("clock", "scheduler:clock")
    clock = Caller(x, "clock")

    def skip(periods):
        clock.call("Skip", calls.SkipRequest(cycle=x.close(), advance=periods, cause="late"))

    def read(hand, mw=0.1, seconds=(450, 900)):
        exchange = records.Exchange(p_mw=mw)
        rows = [calls.MeterReading(at=iso(start + it), exchange=exchange) for it in seconds]
        hand.client.call("AddReadings", calls.AddReadingsRequest(area=hand.area, readings=rows))

    x.gate()
    x.stop(*x.schedulers)  # It would race the skips.
    skip(7)
    x.start(*x.schedulers)
    for hand in x.hands:
        x.submit(hand)
    cycle = x.gate()
    x.stop(*x.schedulers)
    report = records.AreaReport(
        area="a001",
        incarnation=1,
        cycle=cycle,
        schedule_id=x.ended(cycle).schedule.id,
        ties_revision=x.view("a001").ties_revision,
        verification=records.Verification(verdict=records.VERDICT_PASSED),
    )
    x.hands[0].client.call("Report", report)
    read(x.hands[0])
    back = calls.RedateRequest(cycle=cycle + 1, start=iso(first + 2 * PERIOD_S), cause="clocks")
    clock.call("Redate", back)
    skip(8)
    request = calls.ReadStatementRequest(since=iso(start), until=iso(start + 1))
    if "--leap" in sys.argv:
        if not CONTROL:
            x.flexgate("admin", "confirm-leap", cycle + 1, "--note", "a bad time server")
        it = x.admin.call("ReadStatement", request).lines[0]
        is_right = (it.cycle == cycle, it.payment > 0) == (CONTROL, CONTROL)
        return is_right, f"cycle {it.cycle} stands, paid {it.payment}"
    if "--own" in sys.argv:
        if not CONTROL:
            read(x.hands[0], 0.3, [675])
        it = x.admin.call("ReadStatement", request).lines[0]
        is_right = it.metered.p_mw == (0.1 if CONTROL else 0.15) and it.payment > 0
        return is_right, f"cycle {it.cycle} stands, with {it.metered.p_mw} MW, paid {it.payment}"
    if not CONTROL:
        read(x.hands[1])

    def line(who):
        it = who.call("ReadStatement", request).lines[0]
        return f"{it.area}, cycle {it.cycle}, read: {it.HasField('metered')}, paid {it.payment}"

    own, whole = line(x.hands[0].client), line(x.admin)
    return own == whole, f"its own statement says {own}; and Northmark's {whole}"


main(check)
