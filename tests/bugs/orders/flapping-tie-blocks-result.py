"""A neighbour's tie contact chatters, so its ties.csv changes five times a second. The area is 100 ms from the registry.

--control has one switch only.
"""

import threading
import time

from harness import CONTROL, Cluster, main, until


def check():
    cluster = Cluster()
    area, neighbour = cluster.areas
    cluster.point(area, cluster.delayed(area, 0.1))
    cluster.go_live()
    over = threading.Event()

    def chatter():
        for count in range(1 if CONTROL else 10**6):
            cluster.switch(neighbour, "t001", (neighbour, area)[count % 2], time.time())
            if over.wait(0.2):
                return

    threading.Thread(target=chatter, daemon=True).start()
    try:
        time.sleep(1)
        cycles = []
        for _ in range(3):
            cycles.append(cluster.gate())
            until(lambda: cycles[-1] not in cluster.view(area).owed, 12)
        reported = cluster.results(area)
    finally:
        over.set()
    line = f"{area} reported {len(reported)} of {len(cycles)} schedules in time, with {cluster.view(area).ties['t001'].revision} switches"
    return len(reported) == len(cycles), line


main(check)
