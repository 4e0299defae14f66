"""`pool balance` starts an area that another operator has just stopped.

All areas run on m1. One operator runs `pool balance`. Another runs `pool stop` for the areas at about the same
time, and is told that they are stopped. They must stay so. The script tries a few delays between the two commands.
In the control, the second command waits for the first.
"""

import subprocess
import time

from harness import CONTROL, FLEXGATE, TOP, main, say
from harness.pooled import running


def check():
    pool, follower = running(areas=6)
    for delay_s in [1.0] if CONTROL else [0.9 + n / 10 for n in range(8)]:
        for area in pool.areas:
            # A move that only sets the scene may be given again: see `ordered-move-fails-now-and-then`.
            if pool.pool("m1", "move", area, "m1", check=False).returncode:
                pool.pool("m1", "move", area, "m1")
        pool.settle()
        words = [FLEXGATE, "pool", "--folder", "m2", "--patience=20", "balance"]
        balance = subprocess.Popen(words, cwd=TOP, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        balance.wait(60) if CONTROL else time.sleep(delay_s)
        stop = pool.pool("m3", "--patience=15", "stop", *pool.areas, check=False)
        said = balance.communicate(timeout=60)[0].decode().strip()
        time.sleep(3)
        areas = pool.state_of()["areas"]
        run = [it for it in pool.areas if areas[it]["state"] != "stopped"]
        say(f"{delay_s:.1f} s: stop exits {stop.returncode}, balance says {said!r}, and {run} run")
        if run:
            pool.expect("outputs", lambda: all(map(follower.rows.get, run)))
            return False, (
                f"`pool stop` exited {stop.returncode} with {(stop.stdout + stop.stderr)[:60]!r}, "
                f"and nobody started them, but {run} run and have outputs"
            )
        pool.pool("m1", "start", *pool.areas)
        pool.settle()
    return True, "the areas stayed stopped"


main(check)
