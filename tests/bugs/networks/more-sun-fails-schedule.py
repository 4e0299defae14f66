"""An area with a solar error of 0 is paused over a gate. Meanwhile its forecast gains sun, ten hours ahead.

A plant can be turned down, so the outputs that suited the old forecast suit the new one, and the result must be `passed`.
With `--control` the forecast is delivered again unchanged. With `--error` the area states a solar error of 1%, which passes.
"""

import signal
import sys
import time

from harness import CONTROL, Stuck, iso, main
from harness.one_area import SETTINGS, Site
from harness.plant import battery


def forecast(x, noon):
    rows = (
        f"{iso(x.at(n))},{x.load.get(n, 1.0)},{noon if 40 <= n < 44 else 0}\n"
        for n in range(-2, 130)
    )
    x.deliver("area", "profiles.csv", "time,factory,sun\n" + "".join(rows))


def prepare(x):
    x.deliver("area", "devices.csv", x.plant.devices_text() + "roof,2,solar,2,0.3,,,,,sun,,\n")
    if "--error" in sys.argv:
        x.deliver("area", "area.toml", SETTINGS.replace("solar = 0", "solar = 0.01"))
    forecast(x, 0.6)


def check():
    x = Site(
        [battery("a", 2, 2, 1.5)], load=dict.fromkeys([0, 40, 41, 42, 43], 3.0), prepare=prepare
    )
    x.send("area", signal.SIGSTOP)
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck("the area is on fallback")
    forecast(x, 0.6 if CONTROL else 0.9)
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
