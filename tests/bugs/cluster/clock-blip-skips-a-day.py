"""R1 and R7: however many clocks jump, a fault may only delay a schedule or put an area on its fallback.

The replicas' common time source is a day ahead for 3 s, and then right again. `--control` shifts one clock only.
With `--restart` the schedulers start during the leap.
"""

import sys
import time

from harness import CONTROL, PERIOD_S, Cluster, main, shims, unix, until


def check():
    c = Cluster(areas=2, with_ties=False, scheduler_config="[clock]\n", prepare=shims.right_clocks)
    c.go_live()
    for seconds in 86_400, 0:
        for n in c.members[: 1 if CONTROL else 3]:
            shims.shift_clock(c, n, seconds)
        time.sleep(3)
        if seconds and "--restart" in sys.argv:
            c.stop(*c.schedulers)
            c.start(*c.schedulers)
            until(lambda: unix(c.cycle().start) > time.time() + seconds / 2, 20)

    ahead_s = lambda: unix(c.cycle().start) - time.time()
    if until(lambda: ahead_s() < 4 * PERIOD_S, 30):
        return True, f"the open cycle starts in {ahead_s() / 60:.0f} minutes"
    c.run("status")
    alarms = [
        *c.ping(c.leader()).scheduler_alarms,
        *(it for area in c.overview().areas for it in area.findings),
    ]
    return False, (
        f"with every clock right again, the open cycle starts in {ahead_s() / 3600:.1f} hours, "
        f"and no order can open an earlier one. The schedulers' and the registry's alarms are {alarms}"
    )


main(check)
