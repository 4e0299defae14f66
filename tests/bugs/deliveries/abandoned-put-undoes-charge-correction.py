"""A request whose sender has given up undoes no later delivery, and no order overdraws a battery.

A lone area is paused. A PUT of a wrong charge, 0.9 MWh, times out. Its correction to 0.05 MWh, with the
same date, comes by the folder 3 s later, and the area wakes. With --control the wrong one comes by the folder too.
"""

import signal
import time

from harness import CONTROL, iso, main
from harness.formats import charge_text
from harness.one_area import SETTINGS, Site
from harness.plant import battery


def check():
    cheap = lambda it: it.deliver("area", "area.toml", SETTINGS.replace("= 500", "= 1"))
    x = Site([battery("a", 0.8, 1, 0.05)], prepare=cheap)
    shares = "".join(f"{iso(x.at(n))},{1 if n < 1 else 0.1}\n" for n in range(-2, 130))
    case = x.held("scheduler", "transmission.m")
    x.deliver("scheduler", "transmission.m", case.replace("3 0.01 ", "3 1 "))
    x.deliver("scheduler", "profiles.csv", "time,load\n" + shares)
    time.sleep(2)
    wrong, right = (charge_text(iso(int(x.now())), {"a": mwh}) for mwh in ("0.9", "0.05"))
    x.send("area", signal.SIGSTOP)
    if CONTROL:
        x.deliver("area", "charge.csv", wrong)
    else:
        assert x.put("area", "charge.csv", wrong, 2)[0] is None
    time.sleep(3)
    x.deliver("area", "charge.csv", right)
    time.sleep(1)
    x.send("area", signal.SIGCONT)
    time.sleep(4)
    x.pass_gate(0)
    time.sleep(2)
    lack = x.plant.overdraft(0)
    return lack < 0.005, (
        f"the schedule passed, and {x.orders(0)} overdraws the battery by {lack:.3f} MWh;"
        f" the folder has {x.held('area', 'charge.csv')};"
        f" alarm: {x.status('area')['alarm']}"
    )


main(check)
