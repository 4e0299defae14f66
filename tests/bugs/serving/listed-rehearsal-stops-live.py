"""A restore is rehearsed on three spares, and runs on. Live replica 2 restarts with one of them in its config.

No live replica may exit. --control leaves that spare out of the config.
"""

import time

from harness import CONTROL, free_port, main
from harness.linked import Linked


def check():
    c = Linked(replicas=3, spare=1)
    c.flexgate("admin", "back-up", c.state(c.leader()), "backup")
    spares = {1: 11, 2: 12, 3: 4}
    c.ports |= {11: free_port(), 12: free_port()}
    peers = ", ".join(f'{{ id = {n}, address = "{c.address(it)}" }}' for n, it in spares.items())
    for n, it in spares.items():
        c.folder(it).mkdir(exist_ok=True)
        c.flexgate("admin", "issue", f"replica:{n}", "--ca", "ca", "--keys", c.folder(it) / "own")
        (c.folder(it) / "config.toml").write_text(
            f'id = {n}\nlisten = "{c.address(it)}"\nstate = "state"\nidentity = "own"\nreplicas = [{peers}]\n'
        )
        c.flexgate("admin", "restore", "backup", c.state(it))
    c.start(*spares.values())
    c.wait_healthy(list(spares.values()))
    c.configure_replica(2, [1, 3] if CONTROL else [1, 3, 4])
    c.stop(2)
    c.start(2)
    time.sleep(8)
    exits = [n for n in c.members if c.running[n].poll() is not None]
    return not exits, f"these live replicas exited: {exits}"


main(check)
