"""Nobody can connect to the leader's port any more, while the leader's own connections still work.

That is a cut in one direction, as a firewall makes it. The other replicas are a healthy majority, so
it may cost an election at most. With --control the same cut is put on a follower. --five uses five replicas.
"""

from lib import *

PATIENCE_S = 30


def check(top, cleanup, control):
    c = Cluster(top, cleanup, replicas=5 if "--five" in sys.argv else 3, real=2)
    c.feed(c.first_start)
    c.start(*c.schedulers, *c.real)
    expect("both summaries", lambda: all(it.basis.HasField("summary") for it in c.overview().areas))
    c.gate()
    c.wait_healthy()
    config = c.admin_config("through.toml", c.members, through="administrator")
    cycle, leader = c.overview().cycle.number, c.leader()
    target = next(n for n in c.members if n != leader) if control else leader
    others = [n for n in c.members if n != target]

    c.links.set([pair for pair in c.links.ports if pair[1] == target], out=False, back=False)
    began, said = time.monotonic(), ""
    while time.monotonic() - began < PATIENCE_S:
        try:
            c.flexgate("admin", "close", cycle, "--config", config, "--timeout", 10)
            ended = lambda n: (
                c.admin.at(n, "WatchFleet", C.WatchFleetRequest()).cycle.number > cycle
            )
            if until(lambda: ended(random.choice(others)), 15):
                return (
                    True,
                    f"the gate closed and its schedule was published {time.monotonic() - began:.1f} s into the cut",
                )
        except Stuck as error:
            said = str(error).replace("\n", " ")
    states = ", ".join(
        f"replica {n}: serving={c.health(n).serving} leader={c.health(n).leader}" for n in others
    )
    print(said)
    return (
        False,
        f"no gate or schedule in {time.monotonic() - began:.0f} s with a healthy majority, and no election ({states})",
    )


run_check(check)
