#!/usr/bin/env python3
"""Live switching takes the tap changer out, and puts in a spare transformer that has none. The area must not go on as if its busbar held the band.

In the control the spare has a tap changer too.
"""

from live import *
from scipy.optimize import brentq
from substation import TRANSFORMER, replay, write

SETTINGS = "interface_voltage_pu = [1.0, 1.02]\nsupply_voltage_pu = [0.98, 1.05]\nforecast_error.load = 0.0\nforecast_error.solar = 0.0\n"
LEAST, DRAWN = 0.95, 30 + 14j


def test(folder, is_control):
    no_taps = {key: None for key in TRANSFORMER if key.startswith("tap_")}
    spare = TRANSFORMER | dict(in_service=False) | ({} if is_control else no_taps)
    area = write(
        folder / "area",
        [TRANSFORMER, spare],
        SETTINGS,
        1.0,
        LEAST,
        load=[dict(bus=1, p_mw=25.0, q_mvar=13.0, scaling=1)],
    )
    (area / "profiles.csv").write_text("time\n" + "".join(f"{stamp(t)}\n" for t in range(104)))
    with Exchange(
        folder / "x",
        area,
        {"meter.csv": meter(DRAWN), "charge.csv": f"time,id,mwh\n{stamp(0)},storage:0,4\n"},
    ) as x:
        x.saved()
        (x.input / ".draft").write_text("branch,closed\n1,0\n2,1\n")
        (x.input / ".draft").rename(x.input / "switching.csv")
        time.sleep(3)
        schedule, status = x.gate(), x.status()
    if not schedule["schedule_id"]:
        return False, f"the area did not pass: {status}"
    drawn = DRAWN - complex(*schedule["outputs"][0][0])
    busbar = brentq(
        lambda v: replay([TRANSFORMER], -5 if is_control else 0, v, drawn)[0] - 0.98, 0.7, 1.3
    )
    return (
        busbar < LEAST,
        f"passed. At a supply of 0.98 pu the busbar has {busbar:.3f} pu, and its limit is {LEAST}",
    )


main(test)
