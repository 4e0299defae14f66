"""docs/pool.md: when one machine fails, its areas' standbys have outputs within 15 s.

The process `flexgate areas` of the active machine hangs. The area's own process runs on, and the registry hears it, but no
gateway, stream, feed or standby can reach it. Then the breaker trips. --control: the whole machine hangs.
"""

import signal
import time

from harness import CONTROL, main, records, say, until
from harness.peers import OPEN, given_in, pool_with_gateway
from harness.room import loading


def check():
    room, source, gateway = pool_with_gateway("ab")
    follower = room.follow()
    room.expect("the stream", lambda: follower.rows.get("t"))
    active, standby = room.homes()
    if CONTROL:
        room.signal(active, signal.SIGSTOP)
    else:
        room.hosts[active].send_signal(signal.SIGSTOP)
    time.sleep(4)
    source.set(10, False)
    say("the list gets", room.send_to(standby, "switching@5.csv", OPEN))
    has_outputs = until(lambda: (gateway.given() or 0).real > 0.5, 70)
    streamed = given_in(follower.rows.get("t"), room.first)
    cycle = room.gate()
    result = room.expect("a result", lambda: room.results("t").get(cycle))
    basis = room.admin.setpoints("t", cycle)
    return bool(has_outputs), (
        f"the gateway gives {gateway.given()}; the stream's rows load the line to {loading(streamed or 0j, False):.0%};"
        f" the next cycle has the area on its {basis.basis.WhichOneof('kind')} at {basis.periods[0].p_mw:.2f} MW, with"
        f" {records.Verdict.Name(result.verdict)}; alarms: {[it[:70] for it in room.admin.alarms()['t']]}"
    )


main(check)
