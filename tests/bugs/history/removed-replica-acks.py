"""A replica that has been removed, and is still running, acknowledges a summary on a majority of its old membership.

Replicas 2 and 3 are replaced by 4 and 5, one after the other. An area still calls replica 2. Once its summary is
acknowledged, the two old machines are switched off and one disk of the three members is lost.
With --control the area calls a member.
"""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=3, hands=1, spare=2)
    hand = Hand(c, "h00").start()
    c.start(4, 5)
    c.wait_healthy()
    time.sleep(1.5)
    stays = c.leader()
    old = [n for n in c.members if n != stays]
    for leaves, comes in zip(old, (4, 5)):
        c.flexgate("admin", "remove-replica", leaves)
        c.members.remove(leaves)
        c.admin_config("flexgate.toml", c.members)
        c.flexgate("admin", "add-replica", comes, c.address(comes))
        c.members.append(comes)
    c.wait_healthy()
    time.sleep(1)

    request = hand.submission(pad_bytes=100_000)
    try:
        hand.client.at(stays if control else old[0], "Submit", request)
    except Failed as failed:
        return True, f"the removed replica did not acknowledge it ({failed})"
    for n in (*old, stays):
        c.kill(n)
    holders = [n for n in c.members if c.holds(n, request.submission.payload)]
    print(f"acknowledged; of the members {c.members}, {holders} had it on disk")
    c.wipe(stays)
    c.start(stays)
    last = hand.view().status.last_version
    try:
        c.admin.call("Fetch", C.FetchRequest(digests=[last.digest]), attempt_s=10)
    except Failed as failed:
        if failed.kind != "not_found":
            raise Stuck(str(failed))
        return (
            False,
            f"version {last.number} was acknowledged on {len(holders)} of 3 members, and is gone after one disk was lost",
        )
    return (
        len(holders) >= 2,
        f"version {last.number} was acknowledged on {len(holders)} of 3 members, and is still there",
    )


run_check(check)
