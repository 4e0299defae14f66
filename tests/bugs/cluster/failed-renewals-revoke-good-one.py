"""A standby's disk is full while its certificate is due. Later the replicas' certificates are rotated.

The active copy, whose own renewal went well, must go on. Each failed try of the standby is recorded, and 32 of
them push the active copy's renewal out of the record. A running copy tries every 25 s, so that takes 14 minutes:
--slow waits for it. Otherwise the standby is restarted, since each start tries once. --control fills no disk.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, TOP, main, say, until
from harness.formats import rows_if_any
from harness.keyring_steps import certify, key_of, pair, renewals, rotate_replicas
from harness.mounts import fill, small_disk
from harness.upkeep import Upkeep

AREA, SPARE, TRIES = "a001", "spare", 34


def check():
    c = Upkeep(with_ties=False)
    certify(c, AREA, f"area:{AREA}", 200)
    first = key_of(c, AREA)
    small_disk(TOP / SPARE, "32m")
    shutil.copytree(TOP / AREA, TOP / SPARE, dirs_exist_ok=True)
    (TOP / SPARE / "log").symlink_to(TOP / "spare.log")
    pair(AREA, SPARE)
    # The standby has run before, so its folders exist. The pause keeps it from renewing then.
    for n in c.members:
        c.send(n, signal.SIGSTOP)
    c.start(SPARE)
    c.expect("the standby's state", lambda: c.status(SPARE))
    c.stop(SPARE)
    for n in c.members:
        c.send(n, signal.SIGCONT)
    c.go_live()
    c.expect("the active copy's renewal", lambda: key_of(c, AREA) != first)
    c.play_cycle()

    filler = None if CONTROL else fill(TOP / SPARE)
    c.start(SPARE)
    for _ in range(TRIES):
        if key_of(c, SPARE) != first:
            break
        if "--slow" in sys.argv:
            time.sleep(26)
            c.feed()
        else:
            time.sleep(0.7)
        if "--slow" not in sys.argv or c.running[SPARE].poll() is not None:
            c.stop(SPARE)
            c.start(SPARE)
    if filler:
        filler.unlink()
    c.stop(SPARE)
    c.start(SPARE)
    c.expect("the standby's renewal", lambda: key_of(c, SPARE) != first)
    count = len(renewals(c, AREA))
    say(f"both copies have renewed, and the timeline has {count} renewals")
    c.play_cycle()
    outputs = lambda: len(rows_if_any(c.state(AREA) / "outputs/now.csv"))
    before = c.expect("the active copy's outputs", outputs)

    rotate_replicas(c)
    until(lambda: c.running[AREA].poll() is not None, 15)
    code, _ = c.run("status", "--config", f"{AREA}/config.toml", "--timeout", 5)
    if c.running[AREA].poll() is None and code == 0:
        return True, f"the active copy runs on after the rotation, with {count} renewals recorded"
    return False, (
        f"after {count} recorded renewals and a rotation of the replicas, the active copy is shut out, and "
        f"now.csv went from {before} rows to {outputs()}: {c.log(AREA).splitlines()[-1]}"
    )


main(check)
