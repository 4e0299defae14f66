"""The log's disk is full for two seconds, in which a bad charge.csv is refused. Later input must still be noticed."""

import time
from contextlib import suppress

from harness import CONTROL, TOP, main
from harness.mounts import small_disk
from harness.one_area import Site
from harness.plant import battery


def check():
    def prepare(x):
        logs = TOP / "logs"
        small_disk(logs, "64k")
        (TOP / "area/log").symlink_to(logs / "log")

    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.wait_for_summary()
    version = x.view("t").status.basis.summary.version
    with suppress(OSError), open(TOP / "logs/log", "ab", buffering=0) as log:
        while not CONTROL and log.write(b"\n" * 1000):
            pass
    x.deliver("area", "charge.csv", "time,id\n")
    time.sleep(2)
    (TOP / "logs/log").write_text("")  # The log is rotated.
    x.read()
    x.load[0] = x.load[1] = 4.5  # More than the line and the battery together can carry.
    x.forecast()
    time.sleep(10)
    if x.running["area"].poll() is not None:
        return False, "the area died"
    stale, stands = x.table("now.csv"), x.view("t").status.basis.summary.version == version
    health = x.health("area", 10)[0]
    return not (stale or stands), (
        f"10 s after the forecast now.csv has {stale}{f' (line at {x.loading():.0%})' if stale else ''}, "
        f"the old summary is {'still current' if stands else 'withdrawn'}, /health is {health}"
    )


main(check)
