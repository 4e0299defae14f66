"""docs/area.md: an area withdraws its summary for new input. The known issue is that one does so with none, after a storm.

The gates close 30 minutes ahead, as with `clock.lead_s = 1800`, or as when a benchmark closes them early. Twelve areas on one core get one new
forecast each, and save full summaries. Most then withdraw them. With --control the gate closed 5 minutes ahead.
"""

import time

from harness import CONTROL, Stuck, main
from harness.crowded import Crowded


def check():
    x = Crowded(12, "200-900", lead_s=300 if CONTROL else 1800)
    x.pass_gate()
    old, saved, withdrawn = x.versions(), {}, {}
    for area in x.areas:
        x.deliver(area, "profiles.csv", x.weather(area, sun=(0.5, 1), load=(0.93, 1)))
    ends = time.monotonic() + 80
    while (now := time.monotonic()) < ends:
        for area, version in x.versions().items():
            if area not in saved and version > old[area]:
                saved[area] = version, now
                ends = now + 10 if len(saved) == len(old) else ends
            elif area in saved and version != saved[area][0]:
                withdrawn.setdefault(area, now - saved[area][1])
        time.sleep(0.1)
    if len(saved) < len(old):
        raise Stuck("some areas saved no summary")
    latest = f", up to {max(withdrawn.values()):.1f} s after saving it" if withdrawn else ""
    return (
        not withdrawn,
        f"{len(withdrawn)} of {len(old)} areas withdrew a full summary with no new input{latest}",
    )


main(check)
