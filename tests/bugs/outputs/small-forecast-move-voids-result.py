"""docs/area.md: "If the forecast has moved within the stated errors, and no device can make up for it, the exchange moves with it."

Four areas of 500 to 900 buses share a core, as on an operator's machine. They state errors of 2% for load and 5% for sun.
They are paused while a schedule is published, and a forecast comes meanwhile with under 1.8% more load and under 4% less sun.
The proof's own outputs still hold, so each must pass. With --control the forecast that comes is unchanged.
"""

import signal

from harness import CONTROL, Stuck, main, records, say
from harness.crowded import Crowded


class Exchange(Crowded):
    def generate(self, areas, *flags, **options):
        super().generate(areas, "--seed=5", *flags, **options)


def check():
    x = Exchange(4, "500-900", 400)
    sun, load = [(1, 1)] * 2 if CONTROL else [(0.96, 0.97), (1.012, 1.018)]
    for area in x.areas:
        x.send(area, signal.SIGSTOP)
    cycle = x.gate()
    for area in x.areas:
        x.deliver(area, "profiles.csv", x.weather(area, sun, load))
    for area in x.areas:
        x.send(area, signal.SIGCONT)
    lost = []
    for area in x.areas:
        if not x.admin.setpoints(area, cycle).basis.HasField("summary"):
            raise Stuck(f"{area} was on fallback")
        result = x.expect("a result", lambda: x.results(area).get(cycle))
        say(area, records.Verdict.Name(result.verdict), result.detail)
        lost += [area] * (result.verdict != records.VERDICT_PASSED)
    return not lost, f"{len(lost)} of {len(x.areas)} areas have no pass: {lost}"


main(check)
