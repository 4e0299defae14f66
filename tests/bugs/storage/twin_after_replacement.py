"""An empty replica takes a dead one's number on another machine, as the manual says. Then the first machine boots."""

import time

from lib import CONTROL, Cluster, Stuck, calls, main, records, say, until

NEW = 4  # The folder and ports of the machine that takes number 1.


def check():
    cluster = Cluster(replicas=3, areas=2, proxied=True, spare=1)
    cluster.issue(f"registry-{NEW}/again", "replica:1")

    def configure(machine, number, peers, keys="keys"):
        listed = ", ".join(
            f'{{ id = {n}, address = "127.0.0.1:{cluster.links[machine, at].port}" }}'
            for n, at in peers.items()
        )
        (cluster.top / f"registry-{machine}/config.toml").write_text(
            f'id = {number}\nlisten = "127.0.0.1:{cluster.ports[machine]}"\nmetrics = "127.0.0.1:{cluster.metrics[machine]}"\n'
            f'state = "disk/state"\nidentity = "{keys}"\nreplicas = [{listed}]\n'
        )

    def cut(pairs, is_cut=True):
        for a, b in pairs:
            cluster.links[a, b].cut = cluster.links[b, a].cut = is_cut

    cluster.submit_all(each=1)
    cluster.gate()
    cluster.stop_all()  # A power cut, after which the machine of replica 1 stays dark.
    configure(1, 1, {2: 2, 3: 3})
    configure(NEW, 1, {2: 2, 3: 3}, "again/keys")
    configure(2, 2, {1: NEW, 3: 3})
    configure(3, 3, {1: NEW, 2: 2})
    cluster.start(2, 3, NEW)
    cluster.caught_up(2, 3, NEW)
    cluster.submit_all(each=1)
    cluster.gate()

    # Replica 2 is cut off from the other two. The first machine, which can still reach 2 and 3, boots.
    cut([(2, 3), (2, NEW)])
    time.sleep(2)
    if not CONTROL:
        cluster.start(1)
        say("the first machine serves:", bool(until(lambda: cluster.ping(1).serving, 10)))
    cut([(1, 3)])
    time.sleep(3)
    published = {}
    for side in ([3, NEW], [1] if 1 in cluster.running else [2]):
        if until(
            lambda: cluster.call_at(
                side[0], "admin", "WatchFleet", calls.WatchFleetRequest(), records.Overview
            ),
            10,
        ):
            cluster.submit_all(each=1, at=side)
            number = cluster.gate(at=side)
            request = calls.ReadScheduleRequest(cycle=number)
            published.setdefault(number, []).append(
                cluster.call("admin", "ReadSchedule", request, calls.Encoded, side).schedule_id[:12]
            )
    if twice := {number: ids for number, ids in published.items() if len(set(ids)) > 1}:
        return False, f"two different schedules were published for one cycle: {twice}"
    if not published:
        raise Stuck("neither side published")
    return True, f"one schedule for each cycle: {published}"


main(check)
