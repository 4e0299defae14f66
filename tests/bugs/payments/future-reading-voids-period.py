"""One reading that is dated ahead makes the accounts pass over every right reading until that date.

In minute 2 of period 0 the area's link is down for a moment, and its machine's clock, which dates
the feed too, jumps 15 minutes ahead for one reading. Both are then mended. The registry acknowledges
the 13 right readings that follow. With --control the link fails, but the clock stays right.
"""

import signal
import time

from harness import CONTROL, iso, main, say
from harness.books import Paid, due, show
from harness.formats import meter_text
from harness.shims import shift_clock

IDLE, AHEAD_S = (1.001002, 0.002), 0 if CONTROL else 900


def check():
    site = Paid()
    site.stop("area", how=signal.SIGTERM)
    shift_clock(site, "area", 0)
    site.start("area")
    time.sleep(2)
    asked = site.asked(site.pass_gate(0))
    site.go_to(0, 1)
    site.send_rows([(site.at(0, 1), *IDLE)])
    site.go_to(0, 2)
    time.sleep(1.5)
    site.links.cut(["area"], site.members)
    shift_clock(site, "area", AHEAD_S)
    time.sleep(1)
    text = meter_text(iso(site.at(0, 2) + AHEAD_S), *(f"{it:.6f}" for it in asked))
    say("That reading got", site.put("area", "meter.csv", text, 20))
    time.sleep(1)
    shift_clock(site, "area", 0)
    site.links.heal()
    time.sleep(2)
    for minute in range(3, 16):
        if minute == 10:
            site.read_charge()
            site.gate(1)
        site.go_to(0, minute)
        site.send_rows([(site.at(0, minute), *asked)])
    lines, mean = site.statement(), (IDLE[0] + 14 * asked[0]) / 15
    show(lines)
    return abs(float(lines[0]["metered_mw"] or "inf") - mean) < 1e-4, (
        f"the acknowledged readings of period 0 give {mean:.6f} MW and {due(lines[0], mean)}. "
        f"The statement has {lines[0]['metered_mw']} MW and {lines[0]['payment']}"
    )


main(check)
