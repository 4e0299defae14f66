"""docs/statements.md: after a switch "only what the devices add is paid", and a section counts only while it is moved.

The tie's section is a plant that gives 0.3 MW in period 0, and 0.8 MW in period 1. After the gate, `u` takes it, the meters
are read, and `t` takes it back, all minutes before period 0 begins. Both switches are reported at once, with true times.
So period 0's plans must stay as they were. `t`'s battery does nothing, so it must get nothing. `u` meets its setpoint.
--once: the meters are read, and then `u` takes the plant for good. Neither battery does anything, so nobody may be paid.
--control: the tie isn't switched.
"""

import sys
import time

from harness import CONTROL, iso, main, unix
from harness.formats import meter_text
from harness.room import DEVICES
from harness.tied import Tied

ONCE = "--once" in sys.argv and not CONTROL


def check():
    x = Tied(devices=DEVICES.replace("-1,0,,,flat", "-1,0,,,sun"))
    x.start_areas("t", "u")
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the results", lambda: all(x.results(it).get(cycle) for it in x.areas))
    x.stop("scheduler")
    line = lambda area: next(x.admin.statement(iso(x.first), iso(x.first + 900), area))
    before = {it: line(it) for it in x.areas}
    rows = {"t": before["t"].plan.p_mw, "u": before["u"].setpoint.p_mw}

    def read(at):
        for area in x.areas:
            x.deliver(area, "meter.csv", meter_text(iso(at), rows[area], 0))
        is_in = lambda: all(unix(x.view(it).status.metered_at) >= at - 0.01 for it in x.areas)
        x.expect("the readings", is_in)

    if not CONTROL and not ONCE:
        x.take_hydro("u")
    read(round(x.now(), 3))
    if not CONTROL:
        x.take_hydro("u" if ONCE else "t")
    if ONCE:
        rows = {"t": before["t"].plan.p_mw + 0.3, "u": before["u"].plan.p_mw - 0.3}
    x.jump_to(x.first + 910)
    time.sleep(1)
    for second in 0, 450, 905:
        read(x.first + second)
    for _ in range(3):
        x.flexgate("admin", "skip", x.close(), "--note=a test")
    x.expect("the statement", lambda: all(line(it).metered.p_mw for it in x.areas))
    after = {it: line(it) for it in x.areas}
    holds = all(abs(after[it].plan.p_mw - before[it].plan.p_mw) < 0.02 for it in x.areas)
    if ONCE:
        holds = all(it.payment < 1 for it in after.values())
    return holds, "; ".join(
        f"{area}: plan {before[area].plan.p_mw} at the gate and {it.plan.p_mw} now, setpoint {it.setpoint.p_mw},"
        f" metered {it.metered.p_mw}, paid {it.payment:.2f}"
        for area, it in after.items()
    )


main(check)
