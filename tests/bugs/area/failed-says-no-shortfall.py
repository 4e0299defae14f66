"""A fallback that no dispatch can carry is `failed`. The result must give the shortfall.

A 2 MVA line feeds a load of 3.2 MW and a battery of 0.3 MW, so it is 0.9 MW short at best. In --control the battery has 1.5 MW,
so some dispatch keeps the limits, though not at the metered 3.2 MW.
"""

import re

import lib


def check(exchange):
    x = exchange([lib.battery("a", 1.5 if lib.CONTROL else 0.3, 4, 3)])
    x.flexgate("admin", "hold", "t", "--note", "protection tests")
    x.load[0] = 3.2
    x.forecast()
    x.deliver("meter.csv", f"time,p_mw,q_mvar\n{lib.iso(x.now())},3.2,0\n")
    lib.expect("the fallback", lambda: x.view().status.fallback.p_mw > 3)
    cycle = x.gate(0)
    if x.verdict(cycle) != "failed":
        raise lib.Stuck("the fallback did not fail")
    detail = x.results()[cycle].detail
    said = re.search(r"([\d.]+) MW short", detail)
    return not said or float(said[1]) > 0.5, detail


lib.main(check)
