"""docs/area.md: "Its schedule is verified both ways too, and is `unverifiable` if the two disagree."

The area is cut off over its gate. A forecast drops the first period's row and raises the second's load. Then `devices.csv`
lowers that load by a fifth. If the first period keeps its megawatts, as its outputs assume, the battery can't serve the second.
The result must not be `passed`. With `--control` the second's load is not raised, so either result is right.
"""

import time

from harness import CONTROL, iso, main, say
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 2, 40, 0.6)], {0: 3.0, 1: 3.0})
    x.links.cut(["area"], x.members)
    x.stop("area")
    cycle = x.gate(0)
    x.expect("a schedule on the summary", lambda: x.on_summary(cycle))
    x.load[1] = 3.0 if CONTROL else 4.6
    lines = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},0,0.5\n" for n in range(1, 130))
    x.go_to(0, 0.05)
    x.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(lines))
    x.start("area")
    time.sleep(3)
    x.deliver("area", "devices.csv", x.plant.devices_text().replace("load,1,", "load,0.8,"))
    x.read()
    time.sleep(2)
    say("refused:", x.status("area")["refused"])
    x.links.heal(reset=True)
    verdict = x.verdict(cycle)
    time.sleep(6)
    status, rows = x.status("area"), x.table("devices.csv")
    asked = [it.p_mw for it in x.admin.setpoints("t", cycle).periods[:2]]
    need = (x.orders(0).get("x", 0j).real + 0.8 * x.load[1] - asked[1]) / 4
    return verdict != "passed" or need < 0.6, (
        f"the result is {verdict}; the first period's rows and the second's setpoint take {need:.3f} of 0.6 MWh;"
        f" outputs {rows[:3]}; alarm {status['alarm']}, later {status.get('later_alarms')}; {status['warnings']}"
    )


main(check)
