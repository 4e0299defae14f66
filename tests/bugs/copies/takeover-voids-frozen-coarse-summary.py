"""docs/standby.md: a summary stays current over a takeover, even after the gate, if the standby has its proof and
the same inputs.

The gate closes in a storm, and freezes coarse summaries. Nothing is delivered after that. The full ones end too late
to be sent, and then the machine dies. The control's gate closes once the full ones are saved.
"""

import os
import signal
import time

from harness import CONTROL, TOP, Stuck, main, records
from harness.formats import scaled_profiles
from harness.pool import Pool
from harness.pooled import running

# No period may begin meanwhile, since the harness's meters read what no forecast says.
Pool.PERIODS_AHEAD = 2
Pool.STEP_S = 200


def check():
    pinned = {"m2": str(max(os.sched_getaffinity(0)))}
    pool, _ = running(2, 10, head="balance = false", buses="2500-3000", cores=pinned)
    pool.expect("summaries", lambda: all(map(pool.has_summary, pool.areas)))
    pool.settle()
    active = lambda: {name: it["active"] for name, it in pool.state_of("m1")["areas"].items()}
    stormed = [name for name, it in active().items() if it == "m2"]
    bases = lambda: {it.area: it.basis.summary for it in pool.overview().areas}
    before = bases()
    wanted = records.QUALITY_FULL if CONTROL else records.QUALITY_COARSE

    def saved():
        now = bases()
        new = [it for it in stormed if now[it].version > before[it].version]
        return {it: now[it].digest for it in new if now[it].quality == wanted}

    weather = lambda it: scaled_profiles(
        pool.dated(pool.fleet / "areas" / it / "profiles.csv"), 0.9
    )
    pool.send("scheduler", signal.SIGSTOP)
    pool.post(pool.pack({it: {"profiles.csv": weather(it)} for it in stormed}))
    pool.expect("the storm's summaries", lambda: len(saved()) >= (len(stormed) if CONTROL else 2))
    cycle = pool.close()
    frozen = saved()
    time.sleep(20)
    proofs = lambda area: [it.name for it in (TOP / "m1" / area / "state/proofs").iterdir()]
    if not frozen or not all(any(frozen[it] in name for name in proofs(it)) for it in frozen):
        raise Stuck(f"the standbys should have the proofs of {frozen}")

    pool.stop("m2")
    pool.expect("the takeovers", lambda: set(active().values()) == {"m1"})
    pool.send("scheduler", signal.SIGCONT)
    pool.expect("results", lambda: all(cycle in pool.results(it) for it in pool.areas))
    held = [it for it in frozen if not pool.admin.setpoints(it, cycle).basis.HasField("summary")]
    return not held, f"of {sorted(frozen)}, whose standbys had the proofs, {held} are on fallback"


main(check)
