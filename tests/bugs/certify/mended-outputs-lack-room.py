"""`passed` means that every period has outputs that keep every limit, on the newest input and within the stated errors.

A load may be 10% off, behind a line of 2 MVA. Period 1 is scheduled at the set's edge, about 1.7 MW, for a load of 3 MW.
While the schedule is on its way, that forecast becomes 5 MW. The error alone is then 0.5 MW, so no outputs make that setpoint safely.
With `--control` all this is in period 0.
"""

import time

from harness import CONTROL, main, say
from harness.one_area import SETTINGS, Site
from harness.plant import battery, flow

PERIOD = 0 if CONTROL else 1


def check():
    settings = SETTINGS.replace("load = 0\n", "load = 0.1\n")
    x = Site(
        [battery("x", 4, 8, 6)],
        {PERIOD: 3.0},
        prepare=lambda x: x.deliver("area", "area.toml", settings),
    )
    x.links.cut(["area"], x.members)
    cycle = x.gate(0)
    setpoint = x.admin.setpoints("t", cycle).periods[PERIOD].p_mw
    say(f"on a summary: {x.on_summary(cycle)}; period {PERIOD} is at {setpoint:.3f} MW")
    x.load[PERIOD] = 5.0
    x.forecast()
    time.sleep(1)
    x.links.heal()
    verdict = x.verdict(cycle)
    time.sleep(3)
    given = sum(mw for period, _, mw in x.table("devices.csv") if period == PERIOD)
    worst = flow(5.0 * 1.1 - given)[1]
    return verdict != "passed" or worst < 1.001, (
        f"the result is {verdict}; devices.csv has {given} MW for period {PERIOD}, which within the stated error"
        f" loads the line to {worst:.0%}; alarm {x.status('area')['alarm']}, later alarms {x.status('area').get('later_alarms')}"
    )


main(check)
