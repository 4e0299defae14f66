"""docs/scheduler.md: when summaries go stale after the gate, the scheduler solves again, or else edits its last schedule.
journal/late-changes.md: "no rate of late changes may cost the other areas their schedule".

A weather front takes three minutes to cross four fifths of 3,800 areas, and begins at the gate. Each of them withdraws once.
Every edit is overtaken by the next withdrawal, so the cycle is skipped for all. With --control no area withdraws.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, calls, main, until
from harness.crowd import Crowd

AREAS = 3800
EACH_SECOND = 0.8 * AREAS / 180
DEADLINE_S = 120 if "--default-deadline" in sys.argv else 30


def check():
    x, withdrawn, is_over = Crowd(AREAS, DEADLINE_S), [], threading.Event()
    x.submit_all()

    def storm():
        with ThreadPoolExecutor(8) as pool:
            for n, name in enumerate(x.names):
                if is_over.wait(max(0, began + n / EACH_SECOND - time.monotonic())):
                    return
                withdrawn.append(pool.submit(x.withdraw, name))

    def stay_heard():
        while not is_over.wait(15):
            x.each(lambda name: is_over.is_set() or x.hands[name].view())

    cycle, began = x.cycle().number, time.monotonic()
    x.ask("Close", calls.CloseRequest(cycle=cycle))
    for work in [stay_heard] * (DEADLINE_S > 30) + [storm] * (not CONTROL):
        threading.Thread(target=work, daemon=True).start()
    ended = until(lambda: x.ended(cycle), DEADLINE_S + 20, 0.3)
    took = time.monotonic() - began
    is_over.set()
    refusals = x.log("scheduler").count("frozen again")
    if not ended or not ended.HasField("schedule"):
        return False, (
            f"the cycle was skipped after {took:.0f} s and {refusals} refused schedules,"
            f" though {AREAS - len(withdrawn)} of {AREAS} summaries were still current"
        )
    return ended.schedule.on_fallback <= len(withdrawn), (
        f"published after {took:.0f} s and {refusals} refusals, with {ended.schedule.on_fallback} on fallback."
        f" {len(withdrawn)} had withdrawn"
    )


main(check)
