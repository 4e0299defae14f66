"""docs/pool.md, "Add a machine": list it in `pool.toml` on every machine, and then start it. The gateway "follows machines
that are added", and its outputs turn invalid only for the causes in docs/gateway.md.

The new machine isn't up yet, so its address gives no answer. --control: its address refuses the connection.
"""

import socket
import time

from harness import CLEANUP, CONTROL, TOP, free_port, main
from harness.peers import Gaps, pool_with_gateway


def check():
    room, _, gateway = pool_with_gateway("ab", folder="a")
    port = free_port()
    if not CONTROL:
        silent = CLEANUP.enter_context(socket.socket())
        silent.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        silent.bind(("127.0.0.1", port))
        silent.listen(100)
    gaps = Gaps(gateway)
    time.sleep(2)
    for it in room.machines:
        draft = TOP / it / ".pool.toml"
        draft.write_text((TOP / it / "pool.toml").read_text() + f'c = "127.0.0.1:{port}"\n')
        draft.rename(TOP / it / "pool.toml")
    time.sleep(10)
    spans = gaps.end()
    booked = sum("stores may idle" in (TOP / f"{it}.log").read_text() for it in room.machines)
    return (
        not spans,
        f"the outputs were invalid for {spans}; copies that booked a lost master: {booked}",
    )


main(check)
