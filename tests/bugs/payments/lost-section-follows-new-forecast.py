"""docs/internals/ties.md: "A fallback is the area's latest reading, plus the sections gained since, less those lost."

`t`'s meter reads 1.5 MW, with the 1 MW of the section's plant in it. `u` takes the section, so `t` draws 2.5 MW.
`t`'s next forecast has 0 for that plant, which it no longer feeds. `t` then stops, and falls back.
--outage: `t` lists that plant in `outages.csv` instead. --control: the new file leaves the plant as it was.
"""

import sys
import time

from harness import CONTROL, Stuck, iso, main, unix
from harness.formats import PERIOD_S, meter_text
from harness.room import DEVICES
from harness.tied import Tied


def check():
    x = Tied(devices=DEVICES.replace("-1,0,,,flat", "-1,0,,,sun"))

    def forecast(area, plant):
        lines = (f"{iso(x.first + PERIOD_S * n)},1,{plant}\n" for n in range(-2, 130))
        return x.deliver(area, "profiles.csv", "time,flat,sun\n" + "".join(lines))

    for area in x.areas:
        forecast(area, 1)
    x.start_areas("t", "u")
    x.wait_for_summaries()
    at = round(x.now(), 3)
    for area, mw in ("t", 1.5), ("u", 2.5):
        x.deliver(area, "meter.csv", meter_text(iso(at), mw, 0))
    is_in = lambda: all(unix(x.view(it).status.metered_at) >= at - 0.01 for it in x.areas)
    x.expect("the readings", is_in)
    time.sleep(1)
    x.take_hydro("u")
    if "--outage" in sys.argv:
        sent = x.deliver("t", "outages.csv", "id\n" if CONTROL else "id\nhydro\n")
    else:
        sent = forecast("t", int(CONTROL))
    if (answer := x.ack("t", sent))[0] != 200:
        raise Stuck(f"the file got {answer}")
    x.wait_for_summaries()
    x.stop("t")
    x.gate()
    x.expect("u's summary", lambda: x.has_summary("u"))
    told = x.admin.setpoints("t", x.gate())
    if told.basis.HasField("summary"):
        raise Stuck("t did not fall back")
    mw = told.periods[0].p_mw
    return abs(mw - 2.5) < 0.02, f"t draws 2.5 MW, and is scheduled on a fallback of {mw:.2f} MW"


main(check)
