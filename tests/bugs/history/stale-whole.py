"""`remove-replica` trusts replicas that say they hold every payload while they are still fetching them.

Replicas 4 and 5 are cut off while summaries are saved, and come back over a link of 1 MB/s. The cluster is
shrunk from five to three, each `remove-replica` succeeds, and then one disk of the three is lost.
With --control there is no cut. With --health it stops early, and judges only what the two say of themselves.
"""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=5, hands=3)
    hands = [Hand(c, area).start() for area in c.hands]
    c.wait_healthy()
    near, far = [1, 2, 3], [4, 5]
    if not control:
        c.links.cut(far, near)
    c.members, saved = near, []
    for _ in range(30):
        for hand in hands:
            request = hand.submission(pad_bytes=500_000)
            hand.client.call("Submit", request)
            saved.append((hand.view().status.last_version.digest, request.submission.payload))
    c.members = near + far
    if not control:
        time.sleep(4)
        c.links.set(
            [p for a in far for b in near for p in ((a, b), (b, a))],
            reset=True,
            out=True,
            back=True,
            rate=1e6,
        )
    end = max(c.health(n).committed_index for n in near)
    expect("the log to reach them", lambda: all(c.health(n).committed_index >= end for n in far))
    time.sleep(3)

    if "--health" in sys.argv:
        for n in far:
            says = c.health(n)
            packs = b"".join(
                it.read_bytes() for it in (c.state(n) / "payloads").rglob("*") if it.is_file()
            )
            lacks = sum(payload[:200] not in packs for _, payload in saved)
            if lacks and says.serving and says.payloads_missing == 0:
                print(c.flexgate("status"))
                return (
                    False,
                    f"3 s after it had the log, replica {n} lacked {lacks} of {len(saved)} summaries, and said serving, payloads_missing=0",
                )
        return True, "neither claimed to hold what it lacked"

    for n in (3, 2):

        def remove():
            with suppress(Stuck):
                return c.flexgate("admin", "remove-replica", n)

        print(expect(f"replica {n} to be removed", remove, 90).strip())
        c.members.remove(n)
        c.wipe(n)
        c.admin_config("flexgate.toml", c.members)
    print(c.flexgate("status"))
    c.wipe(1)
    c.links.heal()
    c.start(1)
    expect("replica 1 to serve again", lambda: c.health(1).serving, 60)
    lost = 0
    for digest, payload in saved:
        try:
            lost += c.admin.call("Fetch", C.FetchRequest(digests=[digest])).payloads[0] != payload
        except Failed as failed:
            if failed.kind != "not_found":
                raise Stuck(str(failed))
            lost += 1
    return (
        not lost,
        f"{lost} of {len(saved)} acknowledged summaries are gone after one disk of three was lost",
    )


run_check(check)
