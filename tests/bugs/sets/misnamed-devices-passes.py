#!/usr/bin/env python3
"""A running area whose `devices.csv` comes back as `Devices.csv` must not pass a schedule as if it had no loads. `validate` refuses that folder.

In the control the file comes back under its own name.
"""

from live import *


def test(folder, is_control):
    s = town(
        [dict(id="wind", bus=3, kind="wind", p_mw=1.0, q_mvar=0.4, profile="wind")],
        TERMS,
        periods=104,
    )
    write_area(s, folder / "area")
    with Exchange(folder / "x", folder / "area", {"meter.csv": meter(2.6 + 0.8j)}) as x:
        x.saved()
        (x.input / "devices.csv").rename(x.input / ".draft")
        (x.input / ".draft").rename(x.input / ("devices.csv" if is_control else "Devices.csv"))
        time.sleep(3)
        print("validate:", run("validate", x.input)[1].splitlines()[0])
        schedule, status = x.gate(), x.status()
    if not schedule["schedule_id"]:
        return False, "the area did not pass"
    asked, least = max(it[0] for it in schedule["setpoints"]), 8 - s["profiles"]["wind"][48]
    signs = [key for key in ("refused", "warnings", "alarm", "uncertified") if status[key]]
    return (
        asked < least - 0.1,
        f"passed a day that imports at most {asked:.3f} MW, where the town needs {least:.3f} at noon; the status shows {signs or 'nothing amiss'}",
    )


main(test)
