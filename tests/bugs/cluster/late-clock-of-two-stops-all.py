"""One wrong clock shuts no one out, during a replacement too.

Replica 3 is removed. One of the two voters then restarts with its clock past the end of every certificate.
With `--control` that clock is right.
"""

import time

from harness import CONTROL, Failed, main, shims
from harness.study import Study


def check():
    x = Study(areas=1, prepare=shims.right_clocks)
    x.expect("the removal", lambda: not x.run("admin", "remove-replica", 3)[0])
    x.stop(3)
    x.members = [1, 2]
    x.point_admin(x.members)
    x.stop(2)
    shims.shift_clock(x, 2, 0 if CONTROL else 400 * 86_400)
    x.start(2)
    time.sleep(15)
    try:
        x.submit_all(1)
        return True, f"cycle {x.gate()} is published"
    except Failed as error:
        return False, f"callers get {error}"


main(check)
