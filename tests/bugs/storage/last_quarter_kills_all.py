"""Every disk is below a quarter of `reserve_mb`, the part that is kept for the log. Do gates still close?"""

import shutil
import time

from lib import CONTROL, TOP, Cluster, calls, grpc, main, records, say, until


def check():
    # The setting stands in for disks that have filled: the control has half the reserve free, and the other an eighth.
    free_mb = shutil.disk_usage(TOP).free >> 20
    cluster = Cluster(replicas=3, areas=4, config=f"reserve_mb = {free_mb * (2 if CONTROL else 8)}")
    closed = 0
    try:
        for number in range(1, 31):
            # Ten quiet cycles give each log a snapshot. Then the timeline fills pages, as a large fleet's does.
            for area in cluster.areas * (10 if number > 10 else 1):
                request = calls.WithdrawRequest(stamp=area.stamp(), cause="x" * 1000)
                cluster.call(area.name, "Withdraw", request, patience_s=5)
            cluster.call(
                "scheduler", "Close", calls.CloseRequest(cycle=number), records.Frozen, patience_s=5
            )
            cluster.call(
                "scheduler",
                "Skip",
                calls.SkipRequest(cycle=number, advance=1, cause="full"),
                patience_s=5,
            )
            closed += 1
    except grpc.RpcError:
        pass
    time.sleep(1)
    dead = [n for n, process in cluster.running.items() if process.poll() is not None]
    for n in dead:
        say(f"replica {n}:", cluster.log(n).strip().splitlines()[-1])
        cluster.start(n)  # As its service manager would.
    reads = until(
        lambda: cluster.call(
            "admin", "WatchFleet", calls.WatchFleetRequest(), records.Overview, patience_s=1
        ),
        20,
    )
    if dead or closed < 30 or not reads:
        after = "it answers again" if reads else "it answers no read 20 s after their restart"
        return (
            False,
            f"after {closed} gates replicas {dead} exited with {free_mb} MB free for their logs, and {after}",
        )
    return True, "30 gates closed, and no replica exited"


main(check)
