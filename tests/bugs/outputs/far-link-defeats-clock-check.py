"""The area's clock is 10 minutes fast, which it copes with. It restarts late in a period, on a link with a round trip of 0.3 s.

Every replica answers, so the running outputs must stay. `--control` has a round trip of 0.02 s.
"""

import time

from harness import CONTROL, TOP, main, say
from harness.one_area import Site
from harness.plant import battery

FAST_S, ROUND_TRIP_S = 600, 0.3


class OwnClock(Site):
    def _set_offset(self, seconds):
        super()._set_offset(seconds)
        (TOP / "own.new").write_text(str(seconds + FAST_S))
        (TOP / "own.new").rename(TOP / "own")

    def launch(self, who, **options):
        self.environment["area"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "own")}
        super().launch(who, **options)


def check():
    x = OwnClock([battery("a", 2, 2, 1.5)], load={0: 3.0, 1: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 2)
    time.sleep(2)
    x.read()
    x.pass_gate(1)
    x.go_to(0, 11)
    time.sleep(3)
    say(f"before: {x.loading():.0%}", x.status("area")["warnings"])
    x.stop("area")
    x.delayed("area", (0.02 if CONTROL else ROUND_TRIP_S) / 2)
    x.start("area")
    time.sleep(12)
    loading, status = x.loading(), x.status("area")
    return (
        loading < 1.001,
        f"the line is at {loading:.0%}; alarm {status['alarm']}, warnings {status['warnings']}",
    )


main(check)
