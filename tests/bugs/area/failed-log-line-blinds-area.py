"""The log's disk is full for two seconds, in which a bad charge.csv is refused. Later input must still be noticed."""

import subprocess
import time
from contextlib import suppress

import lib


def check(exchange):
    def prepare(x):
        logs = x.top / "logs"
        logs.mkdir()
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", logs]).returncode:
            raise lib.Stuck("a tmpfs could not be mounted")
        x.cleanup.callback(subprocess.run, ["umount", "--lazy", logs])
        (x.top / "area/log").symlink_to(logs / "log")

    x = exchange([lib.battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.wait_for_summary()
    version = x.view().status.basis.summary.version
    with suppress(OSError), open(x.top / "logs/log", "ab", buffering=0) as log:
        while not lib.CONTROL and log.write(b"\n" * 1000):
            pass
    x.deliver("charge.csv", "time,id\n")
    time.sleep(2)
    (x.top / "logs/log").write_text("")  # The log is rotated.
    x.read()
    x.load[0] = x.load[1] = 4.5  # More than the line and the battery together can carry.
    x.forecast()
    time.sleep(10)
    if x.running["area"].poll() is not None:
        return False, "the area died"
    stale, stands = x.table("now.csv"), x.view().status.basis.summary.version == version
    health = x.http("GET", "/health", port=x.metrics_port)[0]
    return not (stale or stands), (
        f"10 s after the forecast now.csv has {stale}{f' (line at {x.loading():.0%})' if stale else ''}, "
        f"the old summary is {'still current' if stands else 'withdrawn'}, /health is {health}"
    )


lib.main(check)
