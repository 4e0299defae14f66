"""An area holds because a list in its folder can't be taken. A move ends the hold and the alarm, and drops the list.

`outages@1.csv` lies in the active copy's folder with no marker, so the area withdraws its outputs. It is then moved,
as `pool balance` or `pool drain --empty` would move it. It must not go back to outputs for the device that the list
names. A move that is refused will do. The control moves nothing.
"""

import time

from harness import CONTROL, TOP, main, rows
from harness.pooled import homes, running

AREA = "a001"


def check():
    pool, follower = running()
    active, standby, (third,) = homes(pool, AREA)
    broken = rows(pool.fleet / "areas" / AREA / "devices.csv")[0]["id"]
    (TOP / active / AREA / "input/outages@1.csv").write_text(f"id\n{broken}\n")
    pool.expect("the hold", lambda: not follower.rows[AREA])
    if not CONTROL:
        pool.pool("m1", "--patience=30", "move", AREA, standby, "--standby", third, check=False)
    time.sleep(12)
    power = [it["p_mw"] for it in follower.rows[AREA] if it["id"] == broken]
    lies = [str(it.parent.relative_to(TOP)) for it in TOP.glob("m?/**/outages@1.csv")]
    trouble = pool.state_of()["areas"][AREA]["trouble"]
    return not power, (
        f"{broken} has the outputs {power}. The list lies in {lies}. "
        f"The area's trouble is {trouble and trouble[:60]!r}"
    )


main(check)
