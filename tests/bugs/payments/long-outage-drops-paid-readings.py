"""An area that is cut off overnight forgets the readings of the only periods that it is owed for.

It passes period 0. Its link to the registry fails 10 s into that, before its battery has moved.
It follows its outputs, and takes a reading for every 10 s, the gateway's rate, each with 200. It is never
restarted. The link returns after 12 hours. With --control it returns after 10.
"""

import time

from harness import CONTROL, Stuck, iso, main, unix
from harness.books import Paid, due, show
from harness.formats import meter_text

PERIODS = 40 if CONTROL else 48
IDLE = (1.001002, 0.002)


def check():
    site = Paid()
    asked = site.asked(site.pass_gate(0))
    site.go_to(0, 10 / 60)
    site.send_rows([(site.at(0) + 10, *IDLE)])
    site.links.cut(["area"], site.members)
    site.put("area", "meter.csv", meter_text(iso(site.at(0) + 20), *IDLE), 20)
    time.sleep(0.5)
    for period in range(PERIODS):
        site._set_offset(site.offset + site.at(period + 1) - site.now())
        p_mw, q_mvar = asked if period == 0 else IDLE
        times = (iso(site.at(period) + it) for it in range(10 if period else 30, 901, 10))
        text = "time,p_mw,q_mvar\n" + "".join(f"{at},{p_mw:.6f},{q_mvar:.6f}\n" for at in times)
        if (answer := site.put("area", "meter.csv", text, 20))[0] != 200:
            raise Stuck(f"PUT meter.csv answered {answer}")
    site.go_to(PERIODS, 1)
    time.sleep(3)  # The replicas agree on the time anew.
    site.links.heal(reset=True)
    has = lambda: unix(site.view("t").status.metered_at) == site.at(PERIODS)
    site.expect("the registry to have the last reading", has)
    line = site.statement()[0]
    show({0: line})
    right = due(line, (2 * IDLE[0] + 88 * asked[0]) / 90)
    return line["payment"] != "" and float(line["payment"]) == right, (
        f"90 confirmed readings of period 0 are worth {right}. "
        f"The statement has metered_mw={line['metered_mw']!r}, payment={line['payment']!r}"
    )


main(check)
