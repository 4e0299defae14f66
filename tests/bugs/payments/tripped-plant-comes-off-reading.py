"""docs/internals/ties.md: "A fallback is the area's latest reading, plus the sections gained since, less those lost."

The section's 1 MW plant trips. `t`'s meter shows that at once, 2.5 MW, and `outages.csv` a moment later. Then `u` takes
the section, which gives nothing, so `t` still draws 2.5 MW. `t` stops, and falls back. --control: the list comes first.
--late: the plant runs and `t` reads 1.5 MW, but that reading comes only after the switch and the list. Its control sends it first.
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
    late = "--late" in sys.argv

    def read():
        for area, mw in ("t", 1.5 if late else 2.5), ("u", 2.5):
            x.deliver(area, "meter.csv", meter_text(iso(at), mw, 0))
        is_in = lambda: all(unix(x.view(it).status.metered_at) >= at - 0.01 for it in x.areas)
        x.expect("the readings", is_in)

    def list_outage():
        if (answer := x.ack("t", x.deliver("t", "outages.csv", "id\nhydro\n")))[0] != 200:
            raise Stuck(f"the file got {answer}")
        x.wait_for_summaries()

    switch = lambda: x.take_hydro("u")
    if late:
        steps = [read, switch, list_outage] if CONTROL else [switch, list_outage, read]
    else:
        steps = [list_outage, read, switch] if CONTROL else [read, list_outage, switch]
    at = round(x.now(), 3)
    for step in steps:
        time.sleep(1)
        step()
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
