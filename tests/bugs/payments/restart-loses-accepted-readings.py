"""Readings that `PUT` confirmed are lost if the area restarts before it has reached the registry.

The area passes period 0, and is cut off from the registry from its minute 1 to its minute 8. It
goes on following its outputs, and each minute's reading gets 200. In minute 8 the machine is
restarted in good order, and the battery idles for that minute. The link then returns.
With --control the area is cut off in the same way, but not restarted.
"""

import signal
import time

from harness import CONTROL, Stuck, iso, main, unix
from harness.books import Paid, due, show
from harness.formats import meter_text

IDLE = (1.001002, 0.002)


def check():
    site = Paid()
    asked, sent = site.asked(site.pass_gate(0)), []
    for minute in range(1, 16):
        if minute == 10:
            site.read_charge()
            site.gate(1)
        site.go_to(0, minute)
        p_mw, q_mvar = IDLE if minute == 8 else asked
        text = meter_text(iso(site.at(0, minute)), f"{p_mw:.6f}", f"{q_mvar:.6f}")
        if (answer := site.put("area", "meter.csv", text, 20))[0] != 200:
            raise Stuck(f"PUT meter.csv answered {answer}")
        sent.append(p_mw)
        if minute == 8:
            if not CONTROL:
                site.stop("area", how=signal.SIGTERM)
                site.start("area")
            site.links.heal(reset=True)
        if not 1 < minute < 8:
            has = lambda: unix(site.view("t").status.metered_at) == site.at(0, minute)
            site.expect("the registry to have the reading", has)
        if minute == 1:
            site.links.cut(["area"], site.members)
    time.sleep(2)
    lines = site.statement()
    show(lines)
    line, mean = lines[0], sum(sent) / 15
    return abs(float(line["metered_mw"] or "inf") - mean) < 1e-4, (
        f"15 confirmed readings give {mean:.6f} MW and a payment of {due(line, mean)}. "
        f"The statement has {line['metered_mw']} MW and {line['payment']}"
    )


main(check)
