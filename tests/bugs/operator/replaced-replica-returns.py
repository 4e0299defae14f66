"""Replica 3's site is cut off, and replica 2 restarts and waits for it. As the manual's step 2 says,
an empty replica 3 is started elsewhere, and its address goes into the others' config files. Only the
waiting replica is restarted. The old site then comes back, and later the network splits in two.

In the control the old replica 3 never comes back.
"""

import signal
import time

from lib import CONTROL, Client, Exchange, Link, main, say, until


def trial():
    x = Exchange(replicas=3, spare=1, linked=True, schedulers=2)
    x.go_live()
    x.cycle()
    x.healthy(1, 2, 3)
    old_site = x.links_of(3)
    for link in old_site:
        link.cut = True
    x.stop("r2")
    x.start("r2")
    time.sleep(2)
    say("replica 2:", x.http(2))

    # The new machine is the folder r4, and it runs as replica 3.
    x.issue("r4", "replica:3")
    new = {n: (Link(x.port[n]), Link(x.port[4])) for n in (1, 2)}
    peers = ", ".join(f'{{ id = {n}, address = "127.0.0.1:{new[n][0].port}" }}' for n in (1, 2))
    (x.top / "r4/config.toml").write_text(
        f'id = 3\nlisten = "{x.address(4)}"\nmetrics = "127.0.0.1:{x.metrics[4]}"\n'
        f'state = "state"\nidentity = "keys"\nreplicas = [{peers}]\n'
    )
    for n in (1, 2):
        file = x.top / f"r{n}/config.toml"
        file.write_text(file.read_text().replace(f':{x.links[n, 3].port}"', f':{new[n][1].port}"'))
    x.start("r4")
    x.stop("r2")
    x.start("r2")
    x.healthy(1, 2)
    x.point_admin([1, 2, 4])
    x.cycle()
    say(x.run("status")[1].split("Replicas:")[1])

    if CONTROL:
        x.stop("r3", how=signal.SIGKILL)
    for link in old_site:
        link.reset()
        link.cut = False
    time.sleep(3)

    # The split: replica 1 and the old site on one side, replica 2 and the new machine on the other.
    x.feed()
    time.sleep(0.5)
    x.await_summaries()
    x.stop(*x.areas, *x.schedulers)
    cycle = x.admin.overview().cycle.number
    for link in (x.links[1, 2], x.links[2, 1], x.links[2, 3], x.links[3, 2], *new[1]):
        link.cut = True
    time.sleep(3)
    published = {}
    for scheduler, side in (("s1", (1, 3)), ("s2", (2, 4))):
        file = x.top / scheduler / "config.toml"
        file.write_text(file.read_text().split("[registry]")[0] + x.table("keys", side))
        x.start(scheduler)
        config = x.only(*side)
        if scheduler == "s1":
            x.run(
                "admin",
                "hold",
                "a002",
                "--note",
                "tests",
                "--config",
                config,
                "--timeout",
                5,
                quiet=False,
            )
        if x.run("admin", "close", cycle, "--config", config, "--timeout", 5, quiet=False)[0] == 0:
            with Client(config, 2) as client:
                published[side] = until(lambda: x.history(client).get(cycle), 15)
    say(published)
    ids = {it[:8] for it in published.values() if it}
    if len(ids) > 1:
        return (
            False,
            f"both sides published cycle {cycle}, as schedules {' and '.join(sorted(ids))}",
        )
    return True, f"cycle {cycle} has at most one schedule"


main(trial)
