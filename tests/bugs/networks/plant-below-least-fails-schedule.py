"""An area states a solar error of 30%, and its plant has a `p_min_mw`. It is paused over a gate, and the weak sun of periods 20 to 59 falls by 20%.

That is within the stated error, so the result must be `passed`. With `--control` the plant has no `p_min_mw`.
"""

import signal
import time

from harness import CONTROL, Stuck, iso, main
from harness.one_area import SETTINGS, Site
from harness.plant import battery


def forecast(x, dawn):
    rows = (
        f"{iso(x.at(n))},{x.load.get(n, 1.0)},{dawn if 20 <= n < 60 else 0}\n"
        for n in range(-2, 130)
    )
    x.deliver("area", "profiles.csv", "time,factory,sun\n" + "".join(rows))


def prepare(x):
    roof = f"roof,2,solar,2,0.3,,,,,sun,,{'' if CONTROL else 0.5}\n"
    x.deliver("area", "devices.csv", x.plant.devices_text() + roof)
    x.deliver("area", "area.toml", SETTINGS.replace("solar = 0", "solar = 0.3"))
    forecast(x, 0.25)


def check():
    x = Site([battery("a", 0.5, 0.2, 0.1)], load={0: 2.2}, prepare=prepare)
    x.send("area", signal.SIGSTOP)
    cycle = x.gate(0)
    if not x.on_summary(cycle):
        raise Stuck("the area is on fallback")
    forecast(x, 0.2)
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
