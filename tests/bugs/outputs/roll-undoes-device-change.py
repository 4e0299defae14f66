"""A load really grows, and `devices.csv` says so. The area gives right outputs for it.

Minutes later the forecast rolls on to the open cycle, with no value changed. The outputs must stay safe.
With `--control` the new forecast still has the running row. With `--small` the load grows less, within the rating.
"""

import sys
import time

from harness import CONTROL, Stuck, main, yard
from harness.formats import rows
from harness.plant import battery


def check():
    x = yard.site([battery("a", 2.5, 60, 55)])
    x.pass_gate(0)
    x.go_to(0, 1)
    asked = float(rows(x.plant.outputs / "setpoints.csv")[0]["p_mw"])
    x.plant.factory = x.plant.factory | dict(p_mw=1.8 if "--small" in sys.argv else 2.8)
    x.deliver("area", "devices.csv", x.plant.devices_text())
    time.sleep(4)
    before = x.orders(0), x.loading()
    if before[1] > 1 or x.status("area")["alarm"]:
        raise Stuck(f"the change itself got no right outputs: {before}")
    x.go_to(0, 6)
    x.read()
    x.deliver("area", "profiles.csv", yard.forecast_text(x, 0 if CONTROL else 1))
    time.sleep(5)
    made, loading = x.plant.flow()
    is_scheduled = bool(rows(x.plant.outputs / "setpoints.csv"))
    return loading < 1.001 and not (is_scheduled and abs(made.real - asked) > 0.01), (
        f"before the roll: {before[0]}, line at {before[1]:.0%}. After it: {x.orders(0)}, line at {loading:.0%}, "
        f"exchange {made.real:.3f} MW for a setpoint of {asked:.3f}, scheduled: {is_scheduled}; {yard.signs(x)}"
    )


main(check)
