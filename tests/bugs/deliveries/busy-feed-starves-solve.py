"""A cycle gets its schedule however often inputs are delivered (docs/api.md: late deliveries count twice at most).

No fault. Both schedulers are 30 ms from the replicas, and a feed renames in `meter.csv` ten times a second.
`--far` has 250 ms and once a second. In `--control` the feed sends once every 3 s.
"""

import sys
import threading
import time

from harness import CONTROL, Stuck, iso, main, unix, until
from harness.two_lines import TwoLines

DELAY_S, EVERY_S = (0.25, 1) if "--far" in sys.argv else (0.03, 0.1)
DEADLINE_S = 30


def check():
    x = TwoLines(f"[clock]\npublish_within_s = {DEADLINE_S}\n")
    x.links.set([(it, n) for it in x.schedulers for n in x.members], delay=DELAY_S)

    def feed():
        while x.running:
            row = f"{iso(round(time.time(), 3))},1,{50 + time.time() % 1:.4f}\n"
            for name in x.schedulers:
                x.deliver(name, "meter.csv", "time,generator,p_mw\n" + row)
            time.sleep(3 if CONTROL else EVERY_S)

    threading.Thread(target=feed, daemon=True).start()
    time.sleep(6)
    x.close()
    if not (ended := until(lambda: x.ended(1), DEADLINE_S + 30, 0.2)):
        raise Stuck("the cycle never ended")
    has_schedule, took = ended.HasField("schedule"), unix(ended.at) - unix(ended.cycle.closed_at)
    how = "published" if has_schedule else "skipped for every area"
    health = [x.health(it) for it in x.schedulers]
    return has_schedule, f"{took:.1f} s after its gate, the cycle was {how}; health: {health}"


main(check)
