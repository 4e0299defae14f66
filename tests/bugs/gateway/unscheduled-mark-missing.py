"""docs/area.md: unless they are marked `unscheduled`, the rows keep every limit and make the setpoint. `devices.csv` is
"the same for the later periods too".

The running period's load rises beyond what the battery can carry. --control: it rises less, so the setpoint can be kept.
"""

import time

from harness import CONTROL, main, say, unix
from harness.formats import rows_if_any
from harness.one_area import Site
from harness.plant import battery, flow


def check():
    x = Site([battery("a", 2, 8, 6)], load={0: 1.5})
    cycle = x.pass_gate(0)
    x.go_to(0, 1)
    x.load[0] = 1.6 if CONTROL else 3.95
    x.forecast()
    time.sleep(5)
    setpoint, marks, worst = x.admin.setpoints("t", cycle).periods[0].p_mw, {}, 0
    for name in "now.csv", "devices.csv":
        own = [
            it
            for it in rows_if_any(x.plant.outputs / name)
            if x.plant.period(unix(it["time"])) == 0
        ]
        say(name, own)
        marks[name] = [it.get("unscheduled") == "1" for it in own]
        for it in own:
            exchange, _ = flow(x.load[0] - complex(float(it["p_mw"]), float(it["q_mvar"])))
            if it.get("unscheduled") != "1":
                worst = max(worst, abs(exchange.real - setpoint))
    return (
        worst < 0.01,
        f"the marks are {marks}, and an unmarked row misses the setpoint by {worst:.3f} MW",
    )


main(check)
