"""Two replicas of three are replaced as the manual says. The third then loses its disk.

In the control only one is replaced.
"""

from lib import CONTROL, Exchange, expect, main, say, until


def trial():
    x = Exchange(replicas=3, spare=2)
    members = [1, 2, 3]
    for old, new in [(3, 4)] if CONTROL else [(3, 4), (2, 5)]:
        x.stop(f"r{old}")
        x.must("admin", "remove-replica", old, quiet=False)
        x.must("admin", "revoke", f"replica:{old}", "--ca", "ca", "--note", "machine lost")
        members = [n for n in members if n != old] + [new]
        x.set_up_replica(new, members)
        x.start(f"r{new}")
        expect(
            "add-replica",
            lambda: x.run("admin", "add-replica", new, x.address(new), quiet=False)[0] == 0,
        )
        x.healthy(*members)
    x.stop("r1")
    x.wipe(1)
    x.start("r1")
    if until(lambda: x.http(1)[0] == 200, 30):
        return True, "the empty replica copied the history and joined"
    say((x.top / "r1/log").read_text().splitlines()[-1])
    return (
        False,
        "an empty replica is still waiting after 30 s, though both others run and the leader reaches it",
    )


main(trial)
