"""A late report disputes a tie, and the administrator settles it with `admin set-feeder TIE AREA`.

Both areas run throughout, and their meters were read after the last switch. --control adds `--at`.
--down kills the feeder before the order, which then also outlasts new readings.
"""

import sys
import time

from harness import CONTROL, Cluster, expect, iso, main


def check():
    cluster = Cluster()
    cluster.go_live()
    feeder, other = cluster.areas
    away, back = time.time() - 120, time.time() - 60
    for to, at in (other, away), (feeder, back):
        cluster.switch(feeder, "t001", to, at)
        expect("the switch", lambda: cluster.view(feeder).ties["t001"].feeder == to, 40)
    cluster.wait_for_summaries()
    cluster.declare(feeder, 3.0)
    cluster.declare(other, 1.0)
    cluster.switch(other, "t001", other, away + 2)  # Old news, by the neighbour's clock.
    expect("the dispute", lambda: cluster.view(feeder).ties["t001"].disputed, 40)
    time.sleep(1)
    if "--down" in sys.argv:
        cluster.stop(feeder)
        cluster.meter(other, 1.0)
        time.sleep(1)
    cluster.flexgate(
        "admin", "set-feeder", "t001", feeder, *(["--at", iso(back)] if CONTROL else [])
    )
    cluster.wait_for_summaries(*[area for area in cluster.areas if area in cluster.running])
    # Held, so that the schedule shows both fallbacks. Any other cause of a fallback does as well.
    for area in cluster.areas:
        cluster.flexgate("admin", "hold", area, "--note", "show the fallback")
    cycle = cluster.gate()
    held = [cluster.setpoint(area, cycle) for area in cluster.areas]
    line = f"the meters read 3 and 1 MW, and nothing has switched since; the schedule holds {held[0]:.3f} and {held[1]:.3f} MW"
    return abs(held[0] - 3) < 1e-3 and abs(held[1] - 1) < 1e-3, line


main(check)
