"""When an area moves off a machine, the operator's spare copy of its folder becomes an area that is down.

`flexgate areas` passes over `a001.backup` only while `a001` stands beside it. The control moves the area between
its two machines, so that no folder leaves.
"""

import subprocess
import time

from harness import CONTROL, TOP, http, main
from harness.pooled import homes, running


def check():
    pool, _ = running()
    active, standby, (third,) = homes(pool, "a001")
    subprocess.run(["cp", "-a", TOP / active / "a001", TOP / active / "a001.backup"], check=False)
    time.sleep(5)
    pool.pool("m1", "move", "a001", standby, "--standby", active if CONTROL else third)
    time.sleep(15)
    spare = pool.state_of()["areas"].get("a001.backup")
    page = http(pool.metrics[active], "/metrics")[1].splitlines()
    done = pool.pool("m1", "--patience=25", "drain", active, "--empty", check=False)
    return not spare and not done.returncode, (
        f"the pool says of a001.backup: {spare and (spare['state'], spare['trouble'])}. "
        f"Its metrics: {[it for it in page if 'backup' in it]}. `drain --empty` exits {done.returncode}"
    )


main(check)
