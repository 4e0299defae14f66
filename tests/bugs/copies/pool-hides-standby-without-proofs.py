"""The pool counts a standby that can't store the area's proofs as up to date, says nothing, and never replaces it.

The standby's `archive` is on a disk of its own, which fills up. Two cycles pass. The area's own status then says
"it has no standby". The pool must show that, or give the area another standby. The control doesn't fill the disk.
It needs the right to mount.
"""

import json
import shutil

from harness import CONTROL, TOP, http, main, until
from harness.mounts import fill, small_disk
from harness.pooled import homes, running

AREA = "a001"


def check():
    pool, _ = running(head="replace_after_s = 15")
    active, standby, _ = homes(pool, AREA)
    pool.pool("m1", "stop", AREA)
    archive = TOP / standby / AREA / "archive"
    shutil.move(archive, TOP / "moved")
    small_disk(archive, "20m")
    shutil.copytree(TOP / "moved", archive, dirs_exist_ok=True)
    if not CONTROL:
        fill(archive)
    pool.pool("m1", "start", AREA)
    pool.expect("its summary", lambda: pool.state_of()["areas"][AREA]["has_summary"])
    for _ in range(2):
        pool.read_all()
        last = pool.cycle_passes()

    own = lambda: pool.state_of()["areas"][AREA]
    proofs = [f"archive/cycle-{n}.proof" for n in range(1, last + 1)]
    lacking = lambda: [it for it in proofs if not (TOP / own()["standby"] / AREA / it).exists()]
    is_true = lambda: not lacking() or not own()["has_standby"]
    holds = until(is_true, 60)
    page = http(pool.metrics[active], "/metrics")[1].splitlines()
    gauges = [it for it in page if AREA in it and ("has_standby" in it or "healthy" in it)]
    warnings = json.loads((TOP / active / AREA / "state/status.json").read_text()).get("warnings")
    return bool(holds), (
        f"its standby on {own()['standby']} lacks {lacking()}. The pool's status has the trouble "
        f"{own()['trouble']!r}, and its metrics {gauges}. The area's own status: {str(warnings)[:90]}"
    )


main(check)
