"""An ordinary area that is traded cycle after cycle must keep 0.8 of the best repeating day.

0.5.0 keeps 0.87 on this area. The control trades the devices directly, with no summary.
"""

import re
import sys

from harness import CONTROL, TOP, main
from harness.script import FLEXGATE, Stuck
from harness.summaries import generated, run


def check():
    area = generated(TOP, "--areas", 1, "--seed", 2, "--mix", "radial", "--buses", 30)
    flags = ["--days", "two-peaks", *["--control"] * CONTROL]
    # `rolling` sets the threads itself, which the harness's `referee` would do again.
    command = ["tools/referee/referee", "rolling", area, "--flexgate", FLEXGATE, *flags]
    code, text = run(*command, program=sys.executable, timeout=3600)
    if code != 0:
        raise Stuck(f"the loop did not end: {text[-300:]}")
    kept = float(re.findall(r"of_periodic=(\S+)", text)[-1])
    return kept >= 0.8, f"the loop keeps {kept} of the savings"


main(check)
