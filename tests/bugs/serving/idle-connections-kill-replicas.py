"""Plain TCP connections, with no certificate and no bytes, are opened to each replica's one public port.

The replicas have 1,024 open files, as from the shell of docs/deployment.md. The unit's 65,536 needs more connections.
"""

import resource
import socket
import time
from contextlib import suppress

from harness import CLEANUP, CONTROL, main
from harness.deployed import Deployed


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    c = Deployed()
    c.files = dict.fromkeys(c.members, 1024)
    c.stop(*c.members)
    c.start(*c.members)
    c.go_live(["scheduler-1"])
    c.gate()
    for port in c.ports.values():
        for _ in range(100 if CONTROL else 1100):
            with suppress(OSError):
                CLEANUP.enter_context(socket.create_connection(("127.0.0.1", port), timeout=0.2))
    c.meter("a001", 2.3)
    time.sleep(5)
    dead = [name for name in c.members if c.running[name].poll() is not None]
    if dead:
        return (
            False,
            f"{len(dead)} of 3 replicas exited: {c.log(dead[0]).splitlines()[-1].split('/')[-1]}",
        )
    return True, "every replica still runs"


main(check)
