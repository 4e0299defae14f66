"""A pool's machine dies at the gate, and its standbys take over before the schedule is made.

Those that have the same inputs must leave the frozen summaries standing, and verify their setpoints. One that has
been sent a new forecast meanwhile must not. The control loses no machine.
"""

import signal

from harness import CONTROL, main, records, until
from harness.formats import scaled_profiles
from harness.pool import Pool

# No period may begin meanwhile, since the harness's meters read what no forecast says.
Pool.PERIODS_AHEAD = 2


def check():
    pool = Pool(machines=2, areas=8)
    pool.STEP_S = 90
    pool.start("m1", "m2")
    pool.settle()
    pool.cycle_passes()
    pool.read_all()
    pool.expect("summaries", lambda: all(map(pool.has_summary, pool.areas)))
    pool.settle()
    # A standby counts as up to date while a proof has been on its way for up to 5 s.
    until(lambda: not pool.is_settled(), 6)
    pool.settle()
    active = lambda: {name: it["active"] for name, it in pool.state_of("m1")["areas"].items()}
    changed, *others = (name for name, it in active().items() if it == "m2")

    pool.send("scheduler", signal.SIGSTOP)
    cycle = pool.close()
    if not CONTROL:
        pool.stop("m2")
    forecast = scaled_profiles(pool.dated(pool.fleet / "areas" / changed / "profiles.csv"), 0.5)
    pool.post(pool.pack({changed: {"profiles.csv": forecast}}), "m1")
    pool.expect("the takeovers", lambda: CONTROL or set(active().values()) == {"m1"})
    pool.expect("the changed area's news", lambda: not pool.has_summary(changed))
    pool.send("scheduler", signal.SIGCONT)
    pool.expect("results", lambda: all(cycle in pool.results(it) for it in pool.areas))

    held = [
        it for it in pool.areas if not pool.admin.setpoints(it, cycle).basis.HasField("summary")
    ]
    failed = [it for it in others if pool.results(it)[cycle].verdict != records.VERDICT_PASSED]
    line = f"on fallback: {held}, where only {changed} had news. Not passed: {failed}"
    return held == [changed] and not failed, line


main(check)
