"""R2, G5 and R20: an acknowledged version is never lost, and every area gets the same schedule.

Replica 3 is replaced as the manual says, and the clients' configs are left for later, as it allows. The freed
machine then takes part in a `restore --rehearsal`. The live replicas are restarted one at a time.
No client is restarted or reconfigured. `--control` rehearses on a port that no client has ever heard of.
"""

import signal
import time

from harness import CONTROL, calls, free_port, main, say, until
from harness.old_machines import Exchange


def check():
    c = Exchange(areas=3, with_ties=False, spare=1)
    c.go_live()
    c.gate()
    c.replace(3, 4)
    c.feed()
    c.wait_for_summaries()
    time.sleep(3)
    c.rehearse([free_port(), free_port(), free_port() if CONTROL else c.ports[3]])
    say("live:", c.ping(1).cluster, "rehearsal:", c.ping("rehearsal").cluster)

    def versions(replica, area):
        request = calls.ListVersionsRequest(area=area, span=calls.Span(limit=1000))
        return {
            (it.number, it.digest) for it in c.direct.at(replica, "ListVersions", request).items
        }

    for turn in range(1, 4):
        for n in c.members:
            c.stop(n, how=signal.SIGTERM)
            time.sleep(1)
            c.start(n)
            c.expect(f"replica {n}", lambda: c.health(n)[0] == 200)
        for area in c.areas:  # New input, and so a withdrawal and a new summary.
            text = c.held(area, "area.toml")
            c.deliver(area, "area.toml", text.replace("load = 0.02", "load = 0.021", 1))
        time.sleep(6)
        stray = {
            it: sorted(n for n, _ in versions("rehearsal", it) - versions(1, it)) for it in c.areas
        }
        if stray := {area: it for area, it in stray.items() if it}:
            break

    cycle = c.close()
    ended = until(lambda: c.ended(cycle), 20)
    if not stray and ended:
        return True, "every summary reached the live cluster, and its gate got a schedule"
    c.run("status")
    frozen = c.ask("ReadFrozen", calls.ReadFrozenRequest(cycle=cycle)).areas
    named = {it: frozen[it].basis.summary.version for it in stray}
    return False, (
        f"after {turn} rolling restarts, versions {stray} were acknowledged by the rehearsal alone. "
        f"The live gate froze the superseded versions {named}, and "
        + (
            "its schedule was published on them"
            if ended
            else "got no schedule in 20 s, with two schedulers running"
        )
    )


main(check)
