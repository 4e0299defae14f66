"""R15: a client that saw a change of members refuses replicas that were rolled back whole to before it.

Three replicas grow to five, and the administrator's client sees that. The three are then rolled back, keys too, and start on
disks whose syncs take 100 ms. `flexgate status` runs just as they elect a leader. `--control` runs it 2 s later.
"""

import shutil
import time

from harness import CONTROL, TOP, main, say, shims, until
from harness.study import Study


def check():
    c = Study(1, spare=2)
    c.submit_all(1)
    c.stop(1, 2, 3)
    for n in c.members:
        shutil.copytree(c.folder(n), TOP / f"image-{n}")
    c.start(1, 2, 3)
    for n in 4, 5:
        c.configure_replica(n, [*c.members, n])
        c.start(n)
        c.expect(
            f"replica {n}",
            lambda: not c.flexgate("admin", "add-replica", n, c.address(n), check=False).returncode,
        )
        c.members.append(n)
    cycle = c.gate()
    c.caught_up()
    for _ in range(3):
        c.flexgate("status")
    c.members = [1, 2, 3]

    for attempt in range(1, 4):
        c.stop(1, 2, 3, 4, 5)
        for n in c.members:
            shutil.rmtree(c.folder(n))
            shutil.copytree(TOP / f"image-{n}", c.folder(n))
            shims.slow_disk(c, n, 100, is_exact=True)
        c.start(1, 2, 3)
        until(lambda: any(c.ping(n).serving for n in c.members), 20, 0.001)
        time.sleep(2 if CONTROL else 0)
        c.flexgate("status", "--timeout", 3, check=False)
        time.sleep(2)
        if not c.run("admin", "close", cycle, "--timeout", 3)[0]:
            say((TOP / "admin/keys/members-1.json").read_text())
            return (
                False,
                f"at start {attempt}, the client accepted the former cluster, and closed the published cycle {cycle} again",
            )
    return True, "the client refused the former cluster at three starts"


main(check)
