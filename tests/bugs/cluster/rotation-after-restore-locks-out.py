"""Rotating the replicas' certificates locks out no client that they renewed honestly.

Under 0.4.0 a scheduler and an area renew after a backup. All is upgraded, that backup is restored, and both are served.
The replicas' certificates are then rotated by the manual. --control has no restore. With --area only the area has renewed.
"""

import os
import signal
import sys

from harness import CONTROL, Stuck, main
from harness.keyring_steps import certify, key_of, rotate_replicas
from harness.last_release import last_release
from harness.releases import Aged


def check():
    os.environ["OLD_FLEXGATE"] = last_release()
    x = Aged(with_ties=False)
    clients = {"a001": "area:a001", x.schedulers[0]: f"scheduler:{x.schedulers[0]}"}
    if "--area" in sys.argv:
        del clients[x.schedulers[0]]
    shut = lambda: [it for it in clients if x.run("status", f"--config={it}/config.toml")[0]]
    for who, identity in clients.items():
        certify(x, who, identity, 200)
    first = {it: key_of(x, it) for it in clients}
    x.flexgate("admin", "back-up", x.state(x.leader()), "early")
    x.go_live()
    x.expect("the renewals", lambda: all(key_of(x, it) != first[it] for it in clients))
    x.upgrade_northmark()
    x.stop_all(signal.SIGTERM)
    for n in [] if CONTROL else x.members:
        x.wipe(n)
        x.flexgate("admin", "restore", "early", x.state(n))
    x.start(*x.members)
    x.healthy(*x.members)
    for area in x.areas:
        x.wipe(area)
    x.go_live()
    x.play_cycle()
    if shut():
        raise Stuck("they were shut out before the rotation")
    rotate_replicas(x)
    out = shut()
    return not out, f"after the rotation, these are shut out: {out}"


main(check)
