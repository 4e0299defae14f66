"""An area with no curves keeps 99.5% of the set that 0.5.0 gave it.

It is a generated one that states no errors, and two of its eight periods are measured. `--control` takes another area.
"""

import numpy as np
from harness import CONTROL, TOP, main
from harness.summaries import Summary, generated, must
from scipy.spatial import ConvexHull

# What this script measures on 0.5.0, in MW times Mvar.
AREA, BEFORE = ("a001", 858.2) if CONTROL else ("a085", 2202.7)


def size(summary, period):
    is_own = np.arange(summary.T) == period
    turns = np.exp(2j * np.pi * np.arange(16) / 16)
    corners = [summary.series(summary.extreme(is_own * it))[period] for it in turns]
    return ConvexHull([(it.real, it.imag) for it in corners]).volume


def check():
    area = generated(TOP, "--areas", 120, "--buses", "40-300", "--seed", 7, name=AREA)
    must("summarize", area, "--out", TOP / "summary", "--periods", 8, "--threads", 1)
    now = sum(size(Summary(TOP / "summary"), it) for it in (3, 7))
    return now >= 0.995 * BEFORE, f"{AREA}'s sets cover {now:.1f}, where 0.5.0's covered {BEFORE}"


main(check)
