"""A cycle is skipped, so the console shows the area as on fallback. `explain` gives no cause, and denies it.

With `--control` the area was held for that gate as well.
"""

import signal

from harness import CONTROL, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("a", 2, 2, 1.0)])
    x.send("scheduler", signal.SIGSTOP)
    if CONTROL:
        x.flexgate("admin", "hold", "t", "--note", "tests")
    x.flexgate("admin", "close", 1)
    x.flexgate("admin", "skip", 1, "--note", "storm")
    said = x.flexgate("explain", "t", "--config", "flexgate.toml", "--cycle", 1).stdout
    return "skip" in said or "Why it was" in said, " ".join(said.split())[:160]


main(check)
