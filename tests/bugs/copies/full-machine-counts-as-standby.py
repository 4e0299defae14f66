"""A machine whose disk is full stays healthy, and its standbys count as up to date and are never replaced.

The areas get no documents meanwhile, as when their readings come from a gateway. a001 runs on m1, with its standby
on m2, whose disk fills up. Two cycles pass. The pool must then say that a001 has no standby, or give it another.
The control doesn't fill the disk. It needs the right to mount.
"""

import shutil
import time

from harness import CONTROL, TOP, main, until
from harness.mounts import fill, small_disk
from harness.pooled import running

AREA = "a001"


def mount(_):
    shutil.move(TOP / "m2", TOP / "moved")
    small_disk(TOP / "m2", "60m")
    shutil.copytree(TOP / "moved", TOP / "m2", dirs_exist_ok=True)


def check():
    pool, follower = running(head="replace_after_s = 15", prepare=mount)
    for area in pool.areas:
        pool.pool("m1", "move", area, "m1", "--standby", "m2")
    pool.settle()
    time.sleep(3)
    if not CONTROL:
        fill(TOP / "m2")
    for _ in range(2):
        last = pool.cycle_passes()

    own = lambda: pool.state_of()["areas"][AREA]
    proofs = [f"archive/cycle-{n}.proof" for n in range(1, last + 1)]
    lacking = lambda: [it for it in proofs if not (TOP / own()["standby"] / AREA / it).exists()]
    if until(lambda: not lacking() or not own()["has_standby"], 50):
        return True, f"its standby on {own()['standby']} has every proof, or isn't counted"
    state = pool.state_of()
    troubles = {it["trouble"] for kind in ("areas", "machines") for it in state[kind].values()}
    told = (
        f"50 s on, the standby on {own()['standby']} lacks {lacking()}, but counts as up to date. "
        f"The pool's troubles are {troubles}, and m2's /health is {pool.health('m2')[0]}."
    )
    before = follower.highest[AREA]
    pool.stop("m1")
    has_outputs = until(lambda: follower.highest[AREA] > before and follower.rows[AREA], 25)
    return False, f"{told} 25 s after m1 then died, a successor has outputs: {bool(has_outputs)}"


main(check)
