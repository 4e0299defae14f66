"""Spare 5 runs a test cluster of {3, 5} with another machine. The two clusters' names differ. A new, empty replica 4 lists that spare in its config.

No live replica may exit, and 4 may wait. --control leaves the spare out of that config.
"""

import time

from harness import CONTROL, free_port, main
from harness.linked import Linked


def check():
    c = Linked(replicas=3, spare=2)
    c.ports[13] = free_port()
    c.issue(13, "replica:3")
    stray = {3: 13, 5: 5}
    peers = ", ".join(f'{{ id = {n}, address = "{c.address(it)}" }}' for n, it in stray.items())
    for n, it in stray.items():
        (c.folder(it) / "config.toml").write_text(
            f'id = {n}\nlisten = "{c.address(it)}"\nstate = "state"\nidentity = "keys"\nreplicas = [{peers}]\n'
        )
    c.start(*stray.values())
    c.flexgate("admin", "form", "--config", c.only(*stray.values()))
    c.configure_replica(4, [1, 2, 3] if CONTROL else [1, 2, 3, 5])
    c.start(4)
    exits = []
    for _ in range(8):
        time.sleep(2)  # As the shipped service files do.
        ended = [n for n, it in c.running.items() if it.poll() is not None]
        exits += [n for n in ended if n in c.members]
        c.start(*ended)
    return not exits, f"in 16 s, with restarts, these live replicas exited: {exits}"


main(check)
