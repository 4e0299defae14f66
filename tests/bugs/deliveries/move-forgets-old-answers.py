"""After `pool move`, a retry of a document that got 200 gets 409, raises an alarm, and costs the rest of its tar file.

docs/deliveries.md: a document may be sent twice or late, and "a retry gets the same answer". The control leaves
the area where it is.
"""

import time

from harness import CONTROL, Stuck, main, rows
from harness.pooled import homes, pack, running

AREA = "a001"


def check():
    pool, _ = running()
    devices = [it["id"] for it in rows(pool.fleet / "areas" / AREA / "devices.csv")]
    first, second = ({f"{AREA}/outages@{n}.csv": f"id\n{devices[2 * n]}\n"} for n in (1, 2))
    codes = lambda files: [it["code"] for it in pool.post(pack(files))]
    if codes(first) + codes(second) + codes(first) != [200] * 3:
        raise Stuck("the lists weren't accepted")
    time.sleep(3)
    if not CONTROL:
        pool.pool("m1", "move", AREA, homes(pool, AREA)[2][0])
        pool.settle()
    again = codes(first | {f"{AREA}/meter@1.csv": pool.readings(AREA)["meter.csv"]})
    time.sleep(2)
    trouble = pool.state_of()["areas"][AREA]["trouble"] or ""
    return again == [200, 200] and "outages@1" not in trouble, (
        f"outages@1.csv, which had 200, and a new reading get {again}. The area's trouble: {trouble[:70]!r}"
    )


main(check)
