"""A revocation that never took effect locks an area out at one replica, once that replica restarts.

The leader is cut off just as `admin revoke` reaches it, so the command fails and its entry is overwritten.
That replica is then restarted. With --control it is not.
"""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, hands=1)
    hand = Hand(c, "h00").start()
    c.wait_healthy()
    leader = c.leader()
    others = [n for n in c.members if n != leader]
    config = c.admin_config("leader.toml", [leader])
    c.links.cut([leader], others)
    with suppress(Stuck):
        c.flexgate(
            "admin",
            "revoke",
            "area:h00",
            "--ca",
            "ca",
            "--note",
            "mistake",
            "--config",
            config,
            "--timeout",
            1,
        )
        raise RuntimeError("a leader that is cut off committed a revocation")
    c.leader(others)
    if not control:
        c.kill(leader)
    c.links.heal(reset=True)
    if not control:
        c.start(leader)
    c.wait_healthy()
    if any(it.kind == R.EVENT_KIND_REVOKED for it in c.events()):
        raise Stuck("the revocation took effect after all")

    def answer(n):
        try:
            hand.client.at(n, "Watch", C.WatchRequest(area="h00"))
            return "ok"
        except Failed as failed:
            return None if failed.kind in ("unknown", "unavailable") else str(failed)

    time.sleep(5)
    answers = {n: expect(f"replica {n}", lambda: answer(n)) for n in [leader, *others]}
    return set(answers.values()) == {
        "ok"
    }, f"the timeline has no revocation, and the area's reads get {answers}"


run_check(check)
