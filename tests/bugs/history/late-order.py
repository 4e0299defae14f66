"""An order that succeeded long ago is applied a second time, and undoes a later one.

A short cut parts one follower from the leader. `admin release` happens to start at that follower, moves on
and succeeds. `admin hold` then succeeds too. When the cut heals, the first copy of the release arrives.
With --control the cut heals before the hold is given.
"""

from lib import *


def check(top, cleanup, control):
    c = Cluster(top, cleanup, real=2)
    c.feed(c.first_start)
    c.start(*c.schedulers, *c.real)
    area = c.real[0]
    status = lambda: c.admin.call("Watch", C.WatchRequest(area=area)).status
    expect("a summary", lambda: status().basis.HasField("summary"))

    # The command picks its first replica at random, so it takes a few rounds to pick that follower.
    for round_ in range(1, 21):
        c.wait_healthy()
        c.flexgate("admin", "hold", area, "--note", "tests")
        leader = c.leader()
        follower = next(n for n in c.members if n != leader)
        c.admin.at(
            follower, "WatchFleet", C.WatchFleetRequest()
        )  # So that its connection to the leader is up.
        c.links.cut([follower], [leader])
        c.flexgate("admin", "release", area, "--note", f"tests are over {round_}")
        if not control:
            c.flexgate("admin", "hold", area, "--note", f"men on the line {round_}")
        time.sleep(1.5)
        if not control and status().standing != R.STANDING_HELD:
            raise Stuck("the hold did not take")
        # TCP starts again slowly after a cut.
        c.links.set([(follower, leader)], rate=20_000)
        c.links.set([(follower, leader), (leader, follower)], out=True, back=True)
        time.sleep(0.7)
        c.links.heal()
        if control:
            c.flexgate("admin", "hold", area, "--note", f"men on the line {round_}")
        if status().standing != R.STANDING_HELD:
            for event in [it for it in c.events(area) if it.kind == R.EVENT_KIND_STANDING][-3:]:
                print(event.revision, event.at, event.detail)
            basis = c.admin.call(
                "ReadSetpoints", C.ReadSetpointsRequest(area=area, cycle=c.gate())
            ).basis
            on = f"version {basis.summary.version}" if basis.HasField("summary") else "fallback"
            return (
                False,
                f"in round {round_}, {area} was released again after the last order held it, and the next schedule has it on {on}",
            )
    return True, f"the last order stood in {round_} rounds"


run_check(check)
