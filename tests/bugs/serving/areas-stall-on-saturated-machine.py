"""The brief: the exchange copes with stragglers, and gate closure will not wait. docs/drills.md: results follow a gate within seconds.

Six areas share a core. A storm's forecast reaches them just after a schedule is published, before they have verified it.
They mend the whole day before they report, and make no summary meanwhile. The standard is an ordinary storm on the same core:
it holds if the next summaries take under three times as long. With --control the forecast comes just after the results.
The areas are paused across the gate, only so that the forecast surely comes first.
"""

import signal
import time

from harness import CONTROL, main, until
from harness.crowded import Crowded


def check():
    x = Crowded(6, "1500-3000", lead_s=300)

    def storm(sun):
        for area in x.areas:
            x.deliver(area, "profiles.csv", x.weather(area, sun, load=(1, 1.05)))

    def until_summaries(old):
        began = time.monotonic()
        until(lambda: all(it > old[area] for area, it in x.versions().items()), 150, 0.2)
        return time.monotonic() - began

    old = x.versions()
    storm((0.9, 1))
    usual, old = until_summaries(old), x.versions()
    for area in x.areas * (not CONTROL):
        x.send(area, signal.SIGSTOP)
    cycle = x.gate()
    for area in x.areas * CONTROL:
        x.result(area, cycle)
    storm((0.3, 0.7))
    for area in x.areas:
        x.send(area, signal.SIGCONT)
    began = time.monotonic()
    for area in x.areas:
        x.result(area, cycle, 150)
    results = time.monotonic() - began
    took = results + until_summaries(old)
    return took < 3 * usual, (
        f"the last result came {results:.1f} s after the forecast, and the last summary {took:.1f} s. An ordinary storm took {usual:.1f} s"
    )


main(check)
