"""An area returns with a proof that it has yet to archive, whose schedule is in a store that is down.

Later proofs must still reach the archive. --control: the store is up.
"""

import time

from harness.old_history import Bucket, horizon, set_stores
from harness.script import CONTROL, main
from harness.upkeep import Upkeep
from harness.waiting import until


def check():
    bucket = Bucket()
    exchange = Upkeep(with_ties=False, prepare=lambda it: set_stores(it, [bucket]))
    exchange.go_live()
    exchange.play_cycle()
    exchange.feed()
    exchange.await_summaries()
    exchange.stop("a002")
    for _ in range(16):
        exchange.gate()
    exchange.play_cycle("a001")
    exchange.expect("the horizon", lambda: horizon(exchange) >= 8)
    time.sleep(12)

    bucket.is_down = not CONTROL
    exchange.start("a002")
    cycle, _ = exchange.play_cycle()
    if until((exchange.folder("a002") / f"archive/cycle-{cycle}.proof").exists, 90):
        return True, f"the proof of cycle {cycle} is archived"
    return False, f"the proof of cycle {cycle} is not archived after 90 s"


main(check)
