"""docs/statements.md: if a tie is switched after the gate, the plan gains or loses that section, "so only what the devices add is paid".

The tie's section is a plant. The meters are read, and then a weather update raises its forecast from 0.3 to 0.8 MW, which both
areas' summaries have. After the gate `u` takes it. Neither battery does anything, so nobody may be paid.
--control: the meters are read once more, between the weather update and the gate.
"""

import time

from harness import CONTROL, Stuck, iso, main, unix
from harness.formats import PERIOD_S, meter_text
from harness.room import DEVICES
from harness.tied import Tied

GIVES_MW = 0.8


def check():
    x = Tied(devices=DEVICES.replace("-1,0,,,flat", "-1,0,,,sun"))

    def read(at, rows):
        for area in x.areas:
            x.deliver(area, "meter.csv", meter_text(iso(at), rows[area], 0))
        is_in = lambda: all(unix(x.view(it).status.metered_at) >= at - 0.01 for it in x.areas)
        x.expect("the readings", is_in)

    x.start_areas("t", "u")
    x.wait_for_summaries()
    read(round(x.now(), 3), {"t": 1.7, "u": 1.9})
    lines = (f"{iso(x.first + PERIOD_S * n)},1,{GIVES_MW}\n" for n in range(-2, 130))
    forecast = "time,flat,sun\n" + "".join(lines)
    for area in x.areas:
        if (answer := x.ack(area, x.deliver(area, "profiles.csv", forecast)))[0] != 200:
            raise Stuck(f"the forecast got {answer}")
    if CONTROL:
        read(round(x.now(), 3), {"t": 1.7, "u": 1.9})
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the results", lambda: all(x.results(it).get(cycle) for it in x.areas))
    x.stop("scheduler")
    line = lambda area: next(x.admin.statement(iso(x.first), iso(x.first + 900), area))
    before = {it: line(it) for it in x.areas}
    x.take_hydro("u")
    idle = {"t": before["t"].plan.p_mw + GIVES_MW, "u": before["u"].plan.p_mw - GIVES_MW}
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
