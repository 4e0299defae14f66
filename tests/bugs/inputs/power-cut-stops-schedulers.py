"""Both schedulers take a new interfaces.csv by rename, and publish with it. Then their machines lose power.

Their ext4 is mounted `noauto_da_alloc`, so a rename doesn't flush the file. They are started again every 2 s, as their
units do. --control lets the disks settle before the cut.
"""

import time

from harness import CONTROL, Cluster, main
from harness.mounts import Disk


def check():
    cluster = Cluster(with_ties=False)
    disks = [Disk(name, options="loop,noauto_da_alloc") for name in cluster.schedulers]
    cluster.go_live()
    for name in cluster.schedulers:
        cluster.deliver(name, "interfaces.csv", cluster.held(name, "interfaces.csv") + "\n")
    time.sleep(1)
    cluster.gate()
    time.sleep(6)
    for disk in disks if CONTROL else []:
        disk.settle()
    cluster.stop(*cluster.schedulers)
    for disk in disks:
        disk.cut_power()
    cycle, exits = cluster.close(), 0
    cluster.start(*cluster.schedulers)
    for _ in range(8):
        time.sleep(2)
        if cluster.ended(cycle):
            return True, "the next schedule was published"
        dead = [name for name in cluster.schedulers if cluster.running[name].poll() is not None]
        cause = cluster.log(cluster.schedulers[0]).strip().splitlines()[-1]
        exits += len(dead)
        cluster.start(*dead)
    return False, f"no schedule in 16 s; the schedulers exited {exits} times: {cause[-120:]}"


main(check)
