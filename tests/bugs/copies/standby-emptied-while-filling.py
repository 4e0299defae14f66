"""A new standby's machine dies while it is being filled, over a slow link, and returns empty.

The old standby is sound all along, so a document must soon get 200 again, and the move must end. In the control the
machine stays up.
"""

import shutil
import subprocess
import time

from harness import CONTROL, FLEXGATE, TOP, main, until
from harness.pooled import LinkedPool, homes, put, running

AREA = "a001"


def check():
    pool, _ = running(areas=1, kind=LinkedPool, buses="30")
    active, _, (new,) = homes(pool, AREA)
    slow = [(active, new), (new, active)]
    pool.links.set(slow, delay=0.3)
    words = ["pool", "--folder", TOP / active, "move", AREA, active, "--standby", new]
    move = subprocess.Popen([FLEXGATE, *words])
    pool.expect("the filling", lambda: any((TOP / new / AREA).glob("input/kept/*.csv")))
    if not CONTROL:
        pool.stop(new)
        shutil.rmtree(TOP / new / AREA)
        pool.start(new)
    pool.links.heal(reset=True)
    began = time.monotonic()
    is_safe = until(lambda: put(pool, active, AREA, "outages@1.csv", "id\n")[0] == 200, 40)
    waited = time.monotonic() - began
    code = move.wait()
    return bool(is_safe) and not code, (
        f"after {waited:.0f} s a list has 200: {bool(is_safe)}; the move exits {code}"
    )


main(check)
