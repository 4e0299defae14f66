"""An area that is reporting results from behind the horizon stops all work if the store then goes down.

For each such cycle the area calls Receive and then Report, and each reads the store.
The outage begins during a Report. --control: it begins during a Receive.
"""

import time

from harness.old_history import Bucket, horizon, set_stores
from harness.script import CONTROL, main, say
from harness.upkeep import Upkeep
from harness.waiting import until


def check():
    bucket = Bucket()
    exchange = Upkeep(with_ties=False, prepare=lambda it: set_stores(it, [bucket]))
    exchange.go_live()
    exchange.play_cycle()
    exchange.stop("a002")
    for _ in range(16):
        exchange.gate()
    exchange.play_cycle("a001")
    exchange.expect("the horizon", lambda: horizon(exchange) >= 8)
    time.sleep(3)

    reads = []

    def on_call(method, key, span):
        """A Receive reads a page and a schedule. The Report then reads that page again."""
        if span and not bucket.is_down:
            reads.append((key, span))
            last = reads[:-1] if CONTROL else reads
            bucket.is_down = len(last) > 12 and (last[-1] == last[-3] or len(last) > 18)

    bucket.on_call = on_call
    exchange.feed()
    exchange.start("a002")
    exchange.expect("the area to reach the horizon", lambda: bucket.is_down)
    bucket.on_call = None
    exchange.await_summaries()

    missed = []
    for _ in range(3):
        cycle = exchange.gate()
        has_reported = lambda area: exchange.status_of(area).last_report.cycle == cycle
        exchange.expect("a001's result", lambda: has_reported("a001"))
        basis = exchange.admin.setpoints("a002", cycle).basis.WhichOneof("kind")
        if not until(lambda: has_reported("a002"), 20):
            missed.append(f"{cycle} (on its {basis})")
    if not missed:
        return True, "a002 verified three schedules while the store was down"
    say("alarms:", dict(exchange.status_of("a002").alarms), exchange.status("a002"))
    say(exchange.log("a002")[-500:])
    bucket.is_down, back = False, time.monotonic()
    exchange.expect("a002's result, with the store back", lambda: has_reported("a002"))
    return False, (
        f"with the store down, a002 verified and followed no schedule of cycles {', '.join(missed)}."
        f" It went on {time.monotonic() - back:.1f} s after the store returned"
    )


main(check)
