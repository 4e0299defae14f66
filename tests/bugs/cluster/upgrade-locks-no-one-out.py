"""A live exchange upgrades from 0.4.0 with no missed gate and no one locked out, even if it is then restored.

Under 0.4.0 a scheduler and an area renew after a backup. All is upgraded by the changelog, with a cycle after each step.
That backup is then restored. With `--control` it isn't. It needs $FLEXGATE_0_4.
"""

import os
import signal

from harness import CONTROL, main
from harness.keyring_steps import certify, key_of, rotate_replicas
from harness.last_release import last_release
from harness.releases import Aged


def check():
    os.environ["OLD_FLEXGATE"] = last_release()
    x = Aged(with_ties=False)
    clients = {"a001": "area:a001", x.schedulers[0]: f"scheduler:{x.schedulers[0]}"}
    for who, identity in clients.items():
        certify(x, who, identity, 200)
    first = {it: key_of(x, it) for it in clients}
    x.flexgate("admin", "back-up", x.state(x.leader()), "early")
    x.go_live()
    x.expect("the renewals", lambda: all(key_of(x, it) != first[it] for it in clients))
    x.play_cycle()
    for step in x.upgrade_northmark, lambda: x.restart(*x.areas), lambda: rotate_replicas(x):
        step()
        x.play_cycle()
    if list(x.history()) != [1, 2, 3, 4]:
        return False, f"only these cycles have schedules: {list(x.history())}"

    if not CONTROL:
        x.stop_all(signal.SIGTERM)
        for n in x.members:
            x.wipe(n)
            x.flexgate("admin", "restore", "early", x.state(n))
        x.start(*x.members)
        x.healthy(*x.members)
    shut = [it for it in clients if x.run("status", f"--config={it}/config.toml")[0]]
    return not shut, f"these are shut out: {shut}"


main(check)
