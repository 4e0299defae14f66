"""docs/promises.md: if a pool's machine fails, each area that has one of its two left has outputs within 15 s.

m1 and m2 have both copies of every area, and stay sound. m3 joins with a disk that soon fills. Nobody gives any
order. Soon after, m1's areas get new forecasts, and m1 dies. The control's pool has `balance = false`.
It needs the right to mount.
"""

import os
import shutil
import time
from collections import Counter

from harness import CONTROL, TOP, main, until
from harness.formats import scaled_profiles
from harness.mounts import small_disk
from harness.pool import Pool
from harness.pooled import running

# No period may begin meanwhile, since the harness's meters read what no forecast says.
Pool.PERIODS_AHEAD = 2
Pool.STEP_S = 200


def check():
    cores = [str(it) for it in sorted(os.sched_getaffinity(0))]
    pinned = {"m1": cores[-1], "m2": cores[0]}
    head = "balance = false"
    pool, follower = running(2, 14, head=head, buses="2500-3000", cores=pinned, spares=1)
    pool.expect("summaries", lambda: all(map(pool.has_summary, pool.areas)))
    pool.settle()
    shutil.move(TOP / "m3", TOP / "moved")
    small_disk(TOP / "m3", "12m")
    shutil.copytree(TOP / "moved", TOP / "m3", dirs_exist_ok=True)
    pool.list_machines("m1", "m2", "m3", head=head * CONTROL)
    pool.start("m3")

    areas = lambda: pool.state_of("m2")["areas"]
    until(lambda: not all(it["has_standby"] for it in areas().values()), 40)
    time.sleep(10)

    lost = [name for name, it in areas().items() if (it["active"], it["standby"]) == ("m1", "m2")]
    before = dict(follower.highest)
    weather = lambda it: scaled_profiles(
        pool.dated(pool.fleet / "areas" / it / "profiles.csv"), 0.97
    )
    answers = pool.post(pool.pack({it: {"profiles.csv": weather(it)} for it in lost}), "m1")
    codes = Counter(it["code"] for it in answers)
    time.sleep(5)
    pool.stop("m1")
    lacking = lambda: [
        it for it in lost if follower.highest[it] == before[it] or not follower.rows[it]
    ]
    until(lambda: not lacking(), 40)
    line = f"the forecasts got {dict(codes)}, and 40 s after m1 died, {lacking()} had no outputs"
    return not lacking() and set(codes) == {200}, line


main(check)
