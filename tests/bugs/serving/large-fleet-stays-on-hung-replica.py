"""An area leaves a hung replica within 2.4 s, however many areas are enrolled.

Each replica is paused in turn, just as the area gets a new forecast. The time runs until another has the new summary.
4,600 further areas are enrolled, or `--areas=N`, and none of them runs. With `--control` they are ten.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, calls, iso, main, records, until
from harness.api import Failed
from harness.hand import terms
from harness.one_area import Site

AREAS = 10 if CONTROL else next((int(it[8:]) for it in sys.argv if "--areas=" in it), 4600)
# The promise, an election, and a solve.
MOST_S = 2.4 + 0.7 + 0.4


def check():
    site = Site([dict(id="store", kind="battery", p_mw=0.5, e_mwh=2, soc=0.5)], lead=300)

    def enrol(n):
        base = records.Exchange(p_mw=0.001)
        fallback = records.Fallback(base=base, metered_at=iso(int(site.now())))
        request = calls.EnrolRequest(
            area=f"x{n}", operator=f"o{n % 40}", terms=terms(20), fallback=fallback, seen=0
        )
        site.direct.call("Enrol", request)

    def version(hung):
        try:
            view = site.direct.at(hung % 3 + 1, "Watch", calls.WatchRequest(area="t"), 0.5)
            return view.status.basis.summary.version
        except Failed:
            return 0

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(enrol, range(AREAS)))
    took = []
    for hung in site.members:
        site.wait_for_summary()
        time.sleep(2.5)  # A heartbeat brings the gap.
        before = site.expect("a version", lambda: version(hung))
        site.send(hung, signal.SIGSTOP)
        began, site.load[3] = time.time(), 1 + 0.02 * hung
        site.forecast()
        until(lambda: version(hung) > before, 40)
        took.append(round(time.time() - began, 1))
        site.send(hung, signal.SIGCONT)
        site.expect("the replica", lambda: site.ping(hung).serving)
    return max(took) <= MOST_S, f"with {AREAS} more areas, a summary was saved after {took} s"


main(check)
