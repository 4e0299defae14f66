"""While the object store is down, no schedule is published, if the grid has ramps or contingencies.

The scheduler reads the inputs of the last schedule. Once a newer delivery has come, that read goes to
the store if the earlier delivery is behind the horizon.

--skip: no delivery comes, but one cycle is skipped. This needs `keep_cycles` under 96.
--control: the store is down as well, but nothing is delivered or skipped.
"""

import sys
import time

from harness.api import calls
from harness.old_history import Bucket, horizon, set_stores
from harness.script import CONTROL, main, say
from harness.upkeep import Upkeep
from harness.waiting import until

PATIENCE_S = 60


def check():
    bucket = Bucket()
    exchange = Upkeep(with_ties=False, prepare=lambda it: set_stores(it, [bucket]))
    units = "generator,limit_profile,floor_profile,ramp_mw,response\n1,,,500,\n"
    exchange.deliver("scheduler-1", "units.csv", units)
    exchange.go_live()
    for _ in range(8):
        exchange.play_cycle()
    exchange.expect("the horizon", lambda: horizon(exchange) >= 5)
    time.sleep(6)  # For the replicas to clear what has moved.

    bucket.is_down = True
    exchange.play_cycle()
    say("the store is down, and one more schedule was published")
    if CONTROL:
        pass
    elif "--skip" in sys.argv:
        exchange.stop("scheduler-1")
        exchange.flexgate("admin", "skip", exchange.close(), "--note", "a late solve")
        exchange.start("scheduler-1")
    else:
        version = lambda: exchange.ask("ReadInputs", calls.ReadInputsRequest()).version
        before = version()
        case = (exchange.fleet / "transmission.m").read_text()
        exchange.deliver("scheduler-1", "transmission.m", case + "% The next month's case.\n")
        exchange.expect("the delivery", lambda: version() > before)
    exchange.feed()
    time.sleep(0.5)
    exchange.await_summaries()
    cycle, closed = exchange.close(), time.monotonic()
    if until(lambda: exchange.ended(cycle), PATIENCE_S, 0.2):
        return True, f"cycle {cycle} was published after {time.monotonic() - closed:.1f} s"
    say(exchange.log("scheduler-1")[-700:])
    bucket.is_down, back = False, time.monotonic()
    exchange.expect("the schedule, with the store back", lambda: exchange.ended(cycle))
    return False, (
        f"cycle {cycle} had no schedule {PATIENCE_S} s after its gate, with every process healthy but"
        f" the object store. It came {time.monotonic() - back:.1f} s after that returned"
    )


main(check)
