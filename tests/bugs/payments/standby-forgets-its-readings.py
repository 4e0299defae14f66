"""Readings that only the standby got are wiped from its memory by the active copy's updates.

Each minute's reading goes to both copies. From minute 2 to 8 of a passed period the feed can't reach
the active one, and the standby answers 200. Charge readings, from another feed, reach both in minute 8.
The operator then hands over, as docs/standby.md says.
The battery idles in minute 8. With --control the feed reaches both throughout.
"""

import time

from harness import CONTROL, TOP, Stuck, iso, main, unix
from harness.books import due, show
from harness.formats import meter_text
from harness.twins import COPIES, Twins

IDLE = (1.001002, 0.002)


def check():
    site = Twins()
    asked, sent = site.asked(site.pass_gate(0)), []
    for minute in range(1, 16):
        if minute == 10:
            site.gate(1)
        site.go_to(0, minute)
        p_mw, q_mvar = IDLE if minute == 8 else asked
        text = meter_text(iso(site.at(0, minute)), f"{p_mw:.6f}", f"{q_mvar:.6f}")
        for name in COPIES if CONTROL or not 2 <= minute <= 8 else ["twin"]:
            if (answer := site.put_meter(name, text))[0] != 200:
                raise Stuck(f"PUT meter.csv at {name} answered {answer}")
        sent.append(p_mw)
        if minute == 8:
            site.read_charge()
            site.deliver("twin", "charge.csv", site.held("area", "charge.csv"))
        time.sleep(3 if minute == 8 else 0.3)
        if minute == 8:
            site.flexgate("handover", TOP / "area")
    site.expect("the last reading", lambda: unix(site.view("t").status.metered_at) == site.at(1))
    lines = site.statement()
    show(lines)
    line, mean = lines[0], sum(sent) / 15
    return abs(float(line["metered_mw"] or "inf") - mean) < 1e-4, (
        f"15 confirmed readings give {mean:.6f} MW and a payment of {due(line, mean)}. "
        f"The statement has {line['metered_mw']} MW and {line['payment']}"
    )


main(check)
