"""Every sync on the active machine hangs, as on a dead disk or share. A new forecast then comes to both copies.

Within 75 s the area must have a summary again, since its standby is healthy: by itself, or else after `flexgate handover`.
`--control` has no hang. `--outage` sends one in place of the forecast, so that only the proof is synced.
"""

import sys
import time

from harness import CONTROL, main, until
from harness.pair import Pair
from harness.plant import battery
from harness.shims import slow_disk


class Shimmed(Pair):
    def enrolled(self):
        slow_disk(self, "a", 0)


def check():
    x = Shimmed([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0})
    x.read()
    is_outage = "--outage" in sys.argv
    if not is_outage:
        x.pass_gate(0)
        x.go_to(0, 1)
    x.read()
    x.wait_for_summary()
    time.sleep(3 * is_outage)  # Until the journal has the last reading.
    version = lambda: x.view("t").status.last_version.number
    before = version()
    slow_disk(x, "a", 0 if CONTROL else 100_000)
    if is_outage:
        x.deliver("area", "outages.csv", "id\ny\n")
    else:
        x.load[3] = 1.4
        x.forecast()
    is_saved = lambda: version() > before and x.has_summary("t")
    if until(is_saved, 75):
        return True, "the new forecast has its summary"
    health, alarms = x.health("a"), sorted(set(x.view("t").status.alarms) - {"generous"})
    _, said = x.run("handover", "a", "--patience", "15")
    return bool(until(is_saved, 5)), (
        f"no summary for 75 s; the active copy's /health is {health}, its fault {x.status('a')['fault']},"
        f" its alarms {alarms}; handover said: {said}"
    )


main(check)
