"""A lawful area gets a set.

The park's Q(U) curve is a plain droop through 1 pu. The interface has one voltage, and every limit is far away, so
each period's plan is a safe exchange. With `--control` the same line has a flat stretch of 0.0002 pu at 1 pu.
With `--rated` the area has a battery with free Q, and the park's line carries 1.3 MVA, so that the park is turned down.
"""

import sys

from harness import CONTROL, Stuck, main
from harness.three_buses import DROOP, SPLIT_DROOP, STORE, summarize


def check():
    line = (1.3, STORE) if "--rated" in sys.argv else (5, "")
    code, text, _ = summarize("area", SPLIT_DROOP if CONTROL else DROOP, *line)
    if code not in (0, 1):
        raise Stuck(text)
    return code == 0, text


main(check)
