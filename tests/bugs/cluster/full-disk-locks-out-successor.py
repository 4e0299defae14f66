"""R4 and R24: one replica's full disk costs an election, and an area on a wiped disk starts in about 10 s.

One follower's disk is full, and it is restarted 2 s after each exit, as deploy/flexgate-registry.service does.
An area then loses its machine, and starts on an empty `state`. A standby takes over by the same call.
`--control` leaves that follower down.
"""

import shutil
import threading
import time

from harness import CLEANUP, CONTROL, Cluster, Stuck, main, mounts, say, until

PATIENCE_S = 90


def check():
    c = Cluster(areas=2, with_ties=False)
    c.go_live()
    lost, other = c.areas
    full = next(n for n in c.members if n != c.leader())

    c.stop(full)
    saved = c.state(full).rename(c.folder(full) / "saved")
    mounts.small_disk(c.state(full), "64m")
    shutil.copytree(saved, c.state(full), dirs_exist_ok=True)
    mounts.fill(c.state(full))
    done, starts = threading.Event(), []

    def supervise():
        while not done.is_set():
            c.start(full)
            starts.append(process := c.running[full])
            while process.poll() is None and not done.wait(0.05):
                pass
            done.wait(2)
        c.stop(full)

    if not CONTROL:
        manager = threading.Thread(target=supervise)
        manager.start()
        CLEANUP.callback(lambda: (done.set(), manager.join()))
    time.sleep(3)

    before = c.view(lost).status.incarnation
    c.wipe(lost)
    c.start(lost)
    began = time.monotonic()
    is_back = until(lambda: c.view(lost).status.incarnation > before, PATIENCE_S, 0.3)
    waited = time.monotonic() - began
    if is_back:
        return (
            True,
            f"the area started after {waited:.0f} s, through {len(starts)} starts of the replica",
        )

    say("the replica:", *c.log(full).splitlines()[-2:])
    say("the area:", c.log(lost).splitlines()[-1])
    cycle = c.gate()
    if not c.result(other, cycle):
        raise Stuck("the majority doesn't serve")
    status, basis = c.view(lost).status, c.admin.setpoints(lost, cycle).basis
    return False, (
        f"the area was still locked out after {waited:.0f} s and {len(starts)} starts of the replica, "
        f"with {len(c.now_rows(lost))} outputs and the findings {list(status.findings)}. "
        f"The majority published cycle {cycle}, with its dead copy on {basis.WhichOneof('kind')}"
    )


main(check)
