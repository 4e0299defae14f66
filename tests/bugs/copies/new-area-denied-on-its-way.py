"""While a new area's folder goes to its machine, the API says 422, "the pool has no area", after it has said 503.

422 tells a feed that its document is invalid, so it doesn't send it again. Thirty-six areas are added to a running
pool, six at a time, and a feed sends each a list until that is taken. In the control, the other machines are
drained, so that no folder is sent.
"""

import threading
import time

from harness import CONTROL, TOP, main
from harness.pool import Pool
from harness.pooled import put


class Growing(Pool):
    def enrol(self, folder):
        self.later, self.areas = self.areas[3:], self.areas[:3]
        super().enrol(folder)


def check():
    pool = Growing(machines=3, areas=39, generate=["--mix=plain"])
    pool.start("m1", "m2", "m3")
    pool.settle()
    for machine in ["m2", "m3"] if CONTROL else []:
        pool.pool("m1", "drain", machine)
    seen, end = {it: [] for it in pool.later}, time.monotonic() + 120

    def feed(area):
        while time.monotonic() < end and not {200, 202} & set(seen[area]):
            code = put(pool, "m2", area, "outages@1.csv", "id\n")[0]
            seen[area].extend([] if seen[area][-1:] == [code] else [code])
            time.sleep(0.01)

    for first in range(0, 36, 6):
        pool.areas = pool.later[first : first + 6]
        feeds = [threading.Thread(target=feed, args=[it]) for it in pool.areas]
        for it in feeds:
            it.start()
        Pool.enrol(pool, TOP / "m1")
        for it in feeds:
            it.join()
    denied = {area: it for area, it in seen.items() if 503 in it and 422 in it[it.index(503) :]}
    return not denied, f"{len(denied)} of 36 areas were denied after they had been known: {denied}"


main(check)
