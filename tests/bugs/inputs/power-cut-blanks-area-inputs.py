"""An area is given all its files again by rename, with no sync. Once they are in force, its machine loses power.

Its ext4 is mounted `noauto_da_alloc`, so a rename doesn't flush a file. Nothing is delivered after the cut.
--control lets the disk settle before the cut.
"""

import time

from harness import CONTROL, TOP, Cluster, expect, main, until
from harness.mounts import Disk


def check():
    cluster = Cluster(with_ties=False)
    area = cluster.areas[0]
    cluster.feed()
    disk = Disk(area, options="loop,noauto_da_alloc")
    cluster.start(*cluster.schedulers, *cluster.areas)
    cluster.wait_for_summaries()
    folder, before = TOP / area / "input", cluster.status(area)["files"]
    for file in "area.toml", "network.m", "devices.csv", "profiles.csv", "meter.csv", "charge.csv":
        cluster.deliver(area, file, cluster.held(area, file) + "\n")
    expect(
        "the new files", lambda: (it := cluster.status(area))["files"] != before and it["saved"], 40
    )
    time.sleep(6)
    in_force = cluster.status(area)["files"]
    if CONTROL:
        disk.settle()
    cluster.stop(area)
    disk.cut_power()
    blank = sorted(it.name for it in folder.glob("*@*") if not it.read_bytes().strip(b"\0"))
    (TOP / area / "state/status.json").unlink(missing_ok=True)
    cluster.start(area)
    until(lambda: (TOP / area / "state/status.json").exists() and cluster.status(area)["saved"], 20)
    status = cluster.status(area)
    return bool(status["saved"]) and status["files"] == in_force and not status["refused"], (
        f"blank files: {blank}; a summary again: {bool(status['saved'])}; the same files in force: "
        f"{status['files'] == in_force}; uncertified: {status['uncertified']}"
    )


main(check)
