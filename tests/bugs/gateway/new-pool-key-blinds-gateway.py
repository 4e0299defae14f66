"""docs/pool.md, "Change the key": put the new `pool.key` on each machine, delete `api-token`, and restart the machines.

The gateway's `areas` names a machine's folder, so it has the new key too. No page says to restart it for this.
It must come back by itself. --control: the machines restart with the same key.
"""

import shutil
import time

from harness import CONTROL, TOP, main, until
from harness.peers import pool_with_gateway


def check():
    room, source, gateway = pool_with_gateway("ab", folder="a")
    room.flexgate("pool", "init", "--folder=fresh", "a=127.0.0.1:1", "b=127.0.0.1:2")
    for it in room.machines if not CONTROL else ():
        shutil.copy(TOP / "fresh/pool.key", TOP / it)
        (TOP / it / "api-token").unlink()
    for it in room.machines:
        room.halt(it)
        room.boot(it)
        time.sleep(3)
    room.expect("the pool", lambda: "with a summary: 1, with a standby: 1" in room.pool("status"))
    source.set(10, False)
    is_back = until(lambda: (gateway.given() or 0).real > 0.5, 40)
    said = room.log("gateway").splitlines()[-1]
    return bool(
        is_back
    ), f"{gateway.flags()}; summary: {room.has_summary('t')}; the gateway's log ends: {said}"


main(check)
