"""The area logs to a file on its own disk, as in docs/deployment.md (`2>> log`), and that disk fills."""

import time
from contextlib import suppress

from harness import CONTROL, TOP, main
from harness.mounts import small_disk
from harness.one_area import Site
from harness.plant import battery


def check():
    def prepare(x):
        small_disk(x.state("area"), "6000k")
        if not CONTROL:  # The control has the same full disk, and logs elsewhere.
            (TOP / "area/log").symlink_to(x.state("area") / "log")

    x = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}, prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.wait_for_summary()
    deaths = []

    def run(seconds):
        """Meanwhile the log takes any room, and the area is restarted as its systemd unit would."""
        for _ in range(seconds):
            with suppress(OSError), open(x.state("area") / "log", "ab", buffering=0) as log:
                while log.write(b"\n" * 1000):
                    pass
            time.sleep(1)
            if (code := x.running["area"].poll()) is not None:
                deaths.append(code)
                x.start("area")

    run(1)
    x.load[0] = 4.5  # More than the line and the battery together can carry.
    x.forecast()
    run(8)
    stale, loading = x.table("now.csv"), x.loading()
    alarms = set(x.view("t").status.alarms) - {"generous"}
    cycle = x.gate(1)
    run(8)
    reported = cycle in x.results("t")
    return not deaths and not stale and reported, (
        f"the area died {len(deaths)} times (exit {sorted(set(deaths))}); 8 s after the forecast now.csv had {stale}"
        f"{f' (line at {loading:.0%})' if stale else ''}, alarm in the registry: {bool(alarms)}; next result reported: {reported}"
    )


main(check)
