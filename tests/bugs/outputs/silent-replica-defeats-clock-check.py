"""One replica of three is silent, and the area's clock jumps 10 minutes ahead late in a period.

The other two answer at once, so the running outputs must stay. `--restart` restarts on a clock that is so
fast. With `--control` no replica is silent.
"""

import sys
import time

from harness import CONTROL, TOP, main
from harness.one_area import Site
from harness.plant import battery


class OwnClock(Site):
    """The area's machine is `slow_s` behind the others."""

    slow_s = 0

    def _set_offset(self, seconds):
        super()._set_offset(seconds)
        (TOP / "own.new").write_text(str(seconds - self.slow_s))
        (TOP / "own.new").rename(TOP / "own")

    def launch(self, who, **options):
        self.environment["area"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "own")}
        super().launch(who, **options)

    def set_slow(self, seconds):
        self.slow_s = seconds
        self._set_offset(self.offset)


def check():
    x = OwnClock([battery("a", 2, 2, 1.5)], load={0: 3.0, 1: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 2)
    x.read()
    x.pass_gate(1)
    x.go_to(0, 11)
    time.sleep(2)
    if not CONTROL:
        x.links.cut(["area"], [3])
    time.sleep(5)
    if "--restart" in sys.argv:
        x.stop("area")
    x.set_slow(-600)
    if "--restart" in sys.argv:
        x.start("area")
    time.sleep(12)
    loading, status = x.loading(), x.status("area")
    x.read()
    time.sleep(4)
    line = f"the line is at {loading:.0%}, and at {x.loading():.0%} after a reading; alarm {status['alarm']}, warnings {status['warnings']}"
    return loading < 1.001, line


main(check)
