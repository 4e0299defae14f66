#!/usr/bin/env python3
"""The sample `strained/wide-band`, summarized on 16 threads, must have an error of at most 10% of the diameter, and 5% at the median.

The control is the sample `areas/rural`.
"""

from lib import *


def test(folder, is_control):
    area = Path(os.environ["SHARED"]) / ("areas/rural" if is_control else "strained/wide-band")
    day = referee(folder, "periods", area, threads=16)
    most, median = float(day["error_max"]), float(day["error_median"])
    return (
        most > 0.10 or median > 0.05,
        f"{area.name}: the error is {most:.1%} at most and {median:.1%} at the median",
    )


main(test)
