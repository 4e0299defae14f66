"""Once a sync takes over 2 s on a replica that the majority needs, the registry doesn't slow down: it stops.

Of three replicas one is dead, and the other follower's disk takes 2.1 s for each sync. Then a gate is closed.
With --control a sync takes 0.8 s. SYNC_MS sets another time. With --alive nobody is dead, and both followers are slow.
"""

from lib import *

PATIENCE_S = 90


def check(top, cleanup, control):
    c = Cluster(top, cleanup, real=2, slow_disks=True)
    c.feed(c.first_start)
    c.start(*c.schedulers, *c.real)
    expect(
        "both summaries",
        lambda: all(it.basis.summary.quality == R.QUALITY_FULL for it in c.overview().areas),
    )
    leader = c.leader()
    dead, slow = [n for n in c.members if n != leader]
    if "--alive" not in sys.argv:
        c.kill(dead)
        c.members.remove(dead)
    c.slow_disk([dead, slow], -(800 if control else int(os.environ.get("SYNC_MS", 2100))))

    area, began, before = c.real[0], time.monotonic(), c.health(leader)

    def is_closed():
        with suppress(Stuck):
            return c.flexgate("admin", "close", 1, "--timeout", 10)

    def follows():
        followed = json.loads((c.state(area) / "outputs/schedule.json").read_text())["schedule_id"]
        return followed and followed == c.overview().last_ended.schedule.id

    closed = until(is_closed, PATIENCE_S / 2)
    if until(follows, began + PATIENCE_S - time.monotonic()):
        return (
            True,
            f"the area followed the schedule {time.monotonic() - began:.1f} s after the gate",
        )
    now, seen = c.health(leader), c.overview()
    print(
        f"the log grew by {now.last_log_index - before.last_log_index} entries, of which {now.committed_index - before.committed_index} were committed"
    )
    print(
        f"term {before.term} then {now.term}; serving={now.serving}; `admin close` acknowledged: {bool(closed)}"
    )
    return (
        False,
        f"after {PATIENCE_S} s, gate closed: {bool(seen.cycle.closed_at or seen.cycle.number > 1)}, published: {seen.cycle.number > 1}, followed: False",
    )


run_check(check)
