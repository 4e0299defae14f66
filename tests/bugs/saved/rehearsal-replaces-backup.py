"""`admin back-up` refuses a folder that holds another cluster's backup, and a published schedule never changes.

A restore is rehearsed on spare machines, and `--rehearsal` is forgotten. Both clusters publish cycle 2. The clones' nightly job
backs up into the usual folder, and then the live one's does. The live disks are lost, and that folder is restored.
With `--control` the flag is given.
"""

import shutil

from harness import CONTROL, main, say
from harness.study import Study

LIVE, CLONES = [1, 2, 3], [4, 5, 6]


def clone(x):
    """Returns whether `restore` let it."""
    listed = ", ".join(f'{{ id = {n}, address = "{x.address(n + 3)}" }}' for n in LIVE)
    for n in CLONES:
        shutil.rmtree(x.folder(n) / "keys")
        x.issue(n, f"replica:{n - 3}")
        if x.run("admin", "restore", "backup", x.state(n), *["--rehearsal"] * CONTROL)[0]:
            return False
        (x.folder(n) / "config.toml").write_text(
            f'id = {n - 3}\nlisten = "{x.address(n)}"\nstate = "state"\nidentity = "keys"\nreplicas = [{listed}]\n'
        )
    x.start(*CLONES)
    return True


def publish(x, replicas):
    x.members = replicas
    x.expect("the replicas", lambda: all(x.ping(n).serving for n in replicas))
    cycle = x.gate()
    ended = x.ended(cycle)
    end = max(x.ping(n).committed_index for n in replicas)
    x.expect(
        "all to have it",
        lambda: all(
            (it := x.ping(n)).committed_index >= end and not it.payloads_missing for n in replicas
        ),
    )
    return ended.schedule.id[:12]


def check():
    x = Study(areas=1, spare=3)
    x.submit_all(1)
    publish(x, LIVE)
    x.flexgate("admin", "back-up", x.state(1), "backup")
    if not clone(x):
        return True, "`restore` asks whether this is a rehearsal"
    rehearsed = publish(x, CLONES)
    x.members = LIVE
    x.submit_all(3)
    live = publish(x, LIVE)
    say(f"cycle 2 is {live} in the live cluster, and {rehearsed} in the rehearsal")
    codes = [x.run("admin", "back-up", x.state(n), "backup")[0] for n in (4, 1)]
    if not codes[1]:
        return (
            True,
            f"the live cluster is still backed up; the rehearsal's backup exited {codes[0]}",
        )

    x.stop_all()
    for n in LIVE:
        shutil.rmtree(x.state(n))
        x.flexgate("admin", "restore", "backup", x.state(n))
    x.start(*LIVE)
    x.expect("the restored cluster", lambda: all(x.ping(n).serving for n in LIVE))
    restored = x.ended(2) and x.ended(2).schedule.id[:12]
    return restored != rehearsed, (
        f"the rehearsal's backup exited {codes[0]}, and the live one's {codes[1]};"
        f" after a restore, cycle 2 has the schedule {restored}, where the areas were given {live}"
    )


main(check)
