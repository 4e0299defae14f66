"""docs/registry.md: a replica with "delays of over 25 ms for most of the time" limps after about two seconds, and gives up the lead.

The leader runs for 20 ms in each 200, as under a quota of a tenth of a core. The other four are idle. It holds if the lead has passed in 5 s,
in each of three trials. With --control the leader runs for only 0.3 ms at a time, so that two echoes can't share one of its turns.
"""

import signal
import threading
import time

from harness import CONTROL, main, until
from harness.study import Study

RUNS_S, STANDS_S = (0.0003 if CONTROL else 0.02), 0.18


def check():
    x, times, delays = Study(1, replicas=5), [], []
    x.caught_up()
    for _ in range(3):
        time.sleep(6)
        leader, is_over = x.leader(), threading.Event()

        def starve():
            while not is_over.is_set():
                x.send(leader, signal.SIGSTOP)
                time.sleep(STANDS_S)
                x.send(leader, signal.SIGCONT)
                time.sleep(RUNS_S)

        (thread := threading.Thread(target=starve, daemon=True)).start()
        began = time.monotonic()
        has_passed = until(lambda: x.ping(1 + leader % 5).leader not in (0, leader), 25)
        times.append(time.monotonic() - began if has_passed else None)
        delays.append(x.health(leader)[0])
        is_over.set()
        thread.join()
    each = ", ".join(f"{it:.1f} s" if it else "over 25 s" for it in times)
    return all(
        it and it < 5 for it in times
    ), f"the starved leader kept the lead for {each}. Its /health was then {delays}"


main(check)
