"""While a tie is disputed, both neighbours are on fallback, and their meters go on being read.

--control holds them by an administrator's order instead.
"""

import time

from harness import CONTROL, Cluster, expect, main


def check():
    cluster = Cluster()
    cluster.go_live()
    feeder, other = cluster.areas
    away, back = time.time() - 120, time.time() - 60
    for to, at in (other, away), (feeder, back):
        cluster.switch(feeder, "t001", to, at)
        expect("the switch", lambda: cluster.view(feeder).ties["t001"].feeder == to, 40)
    cluster.declare(feeder, 3.0)
    if CONTROL:
        cluster.flexgate("admin", "hold", feeder, "--note", "control")
    else:
        cluster.switch(other, "t001", other, away + 2)  # Old news, by the neighbour's clock.
        expect("the dispute", lambda: cluster.view(feeder).ties["t001"].disputed, 40)
    readings, held = [4.0, 5.0, 6.0], []
    for reading in readings:
        cluster.meter(feeder, reading)
        time.sleep(2)
        held.append(round(cluster.setpoint(feeder, cluster.gate()), 3))
    refused = cluster.status(feeder)["refused"]
    return (
        held == readings,
        f"the meter read {readings} MW, and three schedules held the area at {held}; refused files: {refused}",
    )


main(check)
