"""A solar plant is out of service when the summary is made. The area is paused over the gate, and the plant is mended meanwhile.

It can be told to give nothing, so the outputs that suited the summary still do, and the result must be `passed`. With `--control` it stays out.
"""

import signal
import time

from harness import CONTROL, Stuck, iso, main
from harness.one_area import SETTINGS, Site
from harness.plant import battery


def prepare(x):
    rows = (f"{iso(x.at(n))},{x.load.get(n, 1.0)},{0.5 * (30 <= n < 60)}\n" for n in range(-2, 130))
    x.deliver("area", "profiles.csv", "time,factory,sun\n" + "".join(rows))
    x.deliver("area", "devices.csv", x.plant.devices_text() + "roof,2,solar,1,0.3,,,,,sun,,\n")
    x.deliver("area", "area.toml", SETTINGS.replace("= 0\n", "= 0.02\n"))
    x.deliver("area", "outages.csv", "id\nroof\n")


def check():
    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=prepare)
    x.send("area", signal.SIGSTOP)
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck("the area is on fallback")
    x.deliver("area", "outages.csv", "id\nroof\n" if CONTROL else "id\n")
    x.send("area", signal.SIGCONT)
    verdict = x.verdict(cycle)
    x.go_to(0, 1)
    time.sleep(2)
    detail = x.results("t")[cycle].detail
    return (
        verdict == "passed",
        f"{verdict} {detail}; now.csv {x.table('now.csv')}; the line is at {x.loading():.0%}",
    )


main(check)
