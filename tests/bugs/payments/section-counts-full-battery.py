"""docs/statements.md: if a tie is switched after the gate, the plan gains or loses that section, "so only what the devices add is paid".

The tie's section has a plant of 1 MW, and a battery whose plan is to charge at 0.5 MW. It is full, as both areas have read, so `t`'s
summary has it idle. After the gate `u` takes the section. No battery does anything, so nobody may be paid.
--control: that battery has no plan.
"""

import time

from harness import CONTROL, iso, main, unix
from harness.formats import PERIOD_S, charge_text, meter_text
from harness.room import DEVICES
from harness.tied import Tied

CELL = f"cell,3,battery,1,0.01,40,0.5,{'' if CONTROL else 'charging'},\n"


def check():
    x = Tied()

    def read(at, rows):
        for area in x.areas:
            x.deliver(area, "meter.csv", meter_text(iso(at), rows[area], 0))
        is_in = lambda: all(unix(x.view(it).status.metered_at) >= at - 0.01 for it in x.areas)
        x.expect("the readings", is_in)

    lines = "".join(f"{iso(x.first + PERIOD_S * n)},1,-0.5\n" for n in range(-2, 130))
    for area in x.areas:
        x.deliver(area, "profiles.csv", "time,flat,charging\n" + lines)
        x.deliver(area, "devices.csv", DEVICES + CELL)
    x.start_areas("t", "u")
    x.wait_for_summaries()
    for area in x.areas:
        charges = charge_text(iso(x.now()), {"store": 20, "cell": 40})
        x.ack(area, x.deliver(area, "charge.csv", charges))
    read(round(x.now(), 3), {"t": 1.5, "u": 1.9})
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the results", lambda: all(x.results(it).get(cycle) for it in x.areas))
    x.stop("scheduler")
    line = lambda area: next(x.admin.statement(iso(x.first), iso(x.first + 900), area))
    before = {it: line(it) for it in x.areas}
    x.take_hydro("u")
    idle = {"t": before["t"].plan.p_mw + 1, "u": before["u"].plan.p_mw - 1}
    x.jump_to(x.first + 910)
    time.sleep(1)
    for second in 0, 450, 905:
        read(x.first + second, idle)
    for _ in range(3):
        x.flexgate("admin", "skip", x.close(), "--note=a test")
    x.expect("the statement", lambda: all(line(it).metered.p_mw for it in x.areas))
    after = {it: line(it) for it in x.areas}
    is_right = lambda area, it: it.payment < 1 and abs(it.plan.p_mw - idle[area]) < 0.02
    return all(is_right(*it) for it in after.items()), "; ".join(
        f"{area}: plan {before[area].plan.p_mw} at the gate and {it.plan.p_mw} now, setpoint {it.setpoint.p_mw},"
        f" metered {it.metered.p_mw}, paid {it.payment:.2f}"
        for area, it in after.items()
    )


main(check)
