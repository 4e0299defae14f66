"""A set wastes little of a line's rating.

The park's line carries 1.6 MVA, and its Q(U) curve is a plain droop through 1 pu, which gives under 0.4 Mvar at any lawful
output. The script takes the most export at noon, and compares it with that of the same line with a flat stretch of 0.0002 pu
at 1 pu. With `--control` both have that stretch.
"""

import numpy as np
from harness import CONTROL, Stuck, main
from harness.summaries import Summary
from harness.three_buses import DROOP, SPLIT_DROOP, STORE, summarize

NOON = 48


def most_export(name, curve):
    code, text, folder = summarize(name, curve, 1.6, STORE)
    if code != 0:
        raise Stuck(text)
    summary = Summary(folder)
    return -summary.series(summary.extreme(-(np.arange(96) == NOON).astype(complex)))[NOON].real


def check():
    own, other = (
        most_export("own", SPLIT_DROOP if CONTROL else DROOP),
        most_export("other", SPLIT_DROOP),
    )
    if other < 1.4:
        raise Stuck(f"the other curve exports only {other:.2f} MW")
    return (
        own > 0.9 * other,
        f"the set exports up to {own:.2f} MW at noon, and {other:.2f} MW with the flat stretch",
    )


main(check)
