"""Long after a restore, one replica of three comes back on a disk from before it."""

import shutil
import signal
import time

from lib import CONTROL, Cluster, Stuck, calls, main, records, say, until


def check():
    cluster = Cluster(replicas=3, areas=2)

    def cycles(count):
        for _ in range(count):
            cluster.submit_all(each=2, size=2000)
            cluster.gate()
        cluster.caught_up()

    cycles(2)
    time.sleep(1)
    cluster.flexgate("admin", "back-up", cluster.state(1), "backup")
    in_backup = dict(cluster.acknowledged), dict(cluster.schedules)
    for n in (1, 2, 3, 1, 2, 3):  # Rolling restarts, each of which raises the term.
        cluster.stop(n, signal.SIGTERM)
        cluster.start(n)
        cluster.caught_up()
    cycles(1)
    say("before the restore, the term is", cluster.ping(1).term)

    # As docs/operations.md says, on every replica.
    cluster.stop_all()
    for n in cluster.members:
        cluster.state(n).rename(cluster.state(n).with_name("lost"))
        cluster.flexgate("admin", "restore", "backup", cluster.state(n))
    cluster.start(*cluster.members)
    cluster.caught_up()
    cluster.acknowledged, cluster.schedules = in_backup
    cycles(1)
    cluster.stop(3)
    shutil.copytree(cluster.state(3), cluster.state(3).with_name("since"))
    cluster.start(3)
    cluster.caught_up()
    cycles(4)
    say(
        f"since the restore, cycles 3 to {max(cluster.schedules)} were published; the term is",
        cluster.ping(1).term,
    )
    if cluster.unreadable():
        raise Stuck("the restored cluster is not whole")

    # One disk is rolled back: to before the restore, or in the control to just after it.
    cluster.stop(3)
    shutil.rmtree(cluster.state(3))
    cluster.state(3).with_name("since" if CONTROL else "lost").rename(cluster.state(3))
    cluster.start(3)
    time.sleep(6)

    def reads(n):
        return until(
            lambda: cluster.call_at(
                n, "admin", "WatchFleet", calls.WatchFleetRequest(), records.Overview
            ),
            8,
        )

    def look():
        """For each replica that answers, what it denies or has changed. A right replica 3 may refuse to serve."""
        return {n: cluster.unreadable(at=[n]) for n in cluster.members if reads(n)}

    first = look()
    if {1, 2} <= set(first) and not any(first.values()):
        return True, "every replica that serves has all that was acknowledged since the restore"
    for n in cluster.members:
        third = first.get(n, {}).get(("schedule", 3), "the right one")
        say(
            f"replica {n}",
            f"denies {len(first[n])}; for cycle 3's schedule it gives {third}"
            if n in first
            else "answers no read",
        )
    for n in (1, 2):  # An ordinary rolling restart.
        cluster.stop(n, signal.SIGTERM)
        cluster.start(n)
        reads(n)
    now, after = ({n: len(bad) for n, bad in it.items()} for it in (first, look()))
    return (
        False,
        f"acknowledged summaries and schedules denied or changed, by replica that answers: {now}; after a rolling restart: {after}",
    )


main(check)
