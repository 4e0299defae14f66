"""docs/pool.md: to restart a machine, run `pool drain`, which waits until it is done. No area may come to it afterwards.

m2 has been resumed, and has no areas yet. The pool decides by itself to move some there, and those moves wait for a
gate's schedule. m2 is drained again, and then the schedule comes. The control's pool has `balance = false`.
"""

import os
import signal
import time

from harness import CONTROL, main, until
from harness.pool import Pool
from harness.pooled import running

# No period may begin meanwhile, since the harness's meters read what no forecast says.
Pool.PERIODS_AHEAD = 2
Pool.STEP_S = 200


def check():
    pinned = {"m1": str(max(os.sched_getaffinity(0)))}
    pool, _ = running(2, 10, head="balance = false", buses="2500-3000", cores=pinned)
    pool.pool("m1", "drain", "m2")
    pool.expect("summaries", lambda: all(map(pool.has_summary, pool.areas)))
    pool.settle()
    areas = lambda: pool.state_of("m1")["areas"]
    on_m2 = lambda: [name for name, it in areas().items() if it["active"] == "m2"]

    pool.send("scheduler", signal.SIGSTOP)
    pool.close()
    pool.list_machines("m1", "m2", head="balance = false" * CONTROL)
    pool.pool("m1", "resume", "m2")
    until(lambda: any(it["state"] == "moving" for it in areas().values()), 30)
    time.sleep(2)
    said = pool.pool("m1", "drain", "m2").stdout.strip()
    pool.send("scheduler", signal.SIGCONT)
    came = until(on_m2, 20) or []
    return not came, f"the drain said {said!r}, and then {came} came to m2"


main(check)
