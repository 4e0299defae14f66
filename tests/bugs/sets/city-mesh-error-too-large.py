#!/usr/bin/env python3
"""A city of 522 buses and 459 loops, with parallel transformers, must have an error of at most 10% of the diameter, and 5% at the median.

Its junctions are 80 to 180 m apart, and its plants can pass the voltage limits. The control has half the distances and half the plants.
"""

from city import *


def test(folder, is_control):
    write_area(city() if is_control else city(length=2, plants=2), folder / "area")
    day = referee(folder, "periods", folder / "area")
    most, median = float(day["error_max"]), float(day["error_median"])
    return (
        most > 0.10 or median > 0.05,
        f"the error is {most:.1%} at most and {median:.1%} at the median",
    )


main(test)
