"""The synthetic area in `wide-band.tar.xz`, summarized on 16 threads, must have an error of at most 10% of the diameter, and 5% at the median.

The control is a generated area of that kind.
"""

import shutil
from pathlib import Path

from harness import CONTROL, TOP, main
from harness.summaries import generated, referee


def check():
    shutil.unpack_archive(Path(__file__).with_name("wide-band.tar.xz"), TOP)
    area = TOP / "wide-band"
    if CONTROL:
        area = generated(TOP, "--areas", 1, "--seed", 1, "--mix", "wide-band", "--buses", 600)
    day = referee(TOP, "periods", area, threads=16)
    most, median = float(day["error_max"]), float(day["error_median"])
    return (
        most <= 0.10 and median <= 0.05,
        f"{area.name}: the error is {most:.1%} at most and {median:.1%} at the median",
    )


main(check)
