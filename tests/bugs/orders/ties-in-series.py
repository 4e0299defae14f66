"""One feeder of the middle area has two sections in a row: t002's stands behind t001's.

The area takes both from its neighbours, between two meter readings. --control leaves them side by side.
"""

import time

from harness import CONTROL, TOP, Cluster, expect, main, rows


def check():
    cluster = Cluster(areas=3)
    left, middle, right = cluster.areas
    for area in cluster.areas:  # Each section is then a steady 0.5 MW, whichever area models it.
        lines = cluster.held(area, "devices.csv").splitlines(keepends=True)
        cluster.deliver(
            area,
            "devices.csv",
            "".join(it for it in lines if not it.startswith("t00") or "-steady" in it),
        )
    if not CONTROL:
        folder = TOP / middle / "input"
        behind = next(d["bus"] for d in rows(folder / "devices.csv") if d["id"] == "t001-steady")
        row = next(
            int(t["branch"]) for t in cluster.ties if (t["tie"], t["area"]) == ("t002", middle)
        )
        head, tail = (folder / "network.m").read_text().split("mpc.branch = [\n")
        lines = tail.split("\n")
        lines[row - 1] = "\t".join(["", behind, *lines[row - 1].split()[1:]])
        cluster.deliver(middle, "network.m", head + "mpc.branch = [\n" + "\n".join(lines))
    cluster.go_live()

    def switch(area, tie, feeder):
        cluster.switch(area, tie, feeder, time.time())
        expect("the switch", lambda: cluster.view(middle).ties[tie].feeder == feeder, 40)

    switch(right, "t002", right)  # Now each neighbour feeds one section.
    for area in cluster.areas:
        cluster.declare(area, 3.0, at=time.time())
    switch(left, "t001", middle)
    switch(right, "t002", middle)
    cluster.wait_for_summaries()
    # Held, so that the schedule shows the fallbacks. Any other cause of a fallback does as well.
    for area in cluster.areas:
        cluster.flexgate("admin", "hold", area, "--note", "show the fallback")
    cycle = cluster.gate()
    held = [cluster.setpoint(area, cycle) for area in cluster.areas]
    line = f"the meters read 3 MW each before the switches; the schedule holds {', '.join(f'{mw:.3f}' for mw in held)}: {sum(held):.3f} of 9 MW"
    return abs(sum(held) - 9) < 0.2, line


main(check)
