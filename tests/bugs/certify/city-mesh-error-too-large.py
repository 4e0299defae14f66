"""A city of 522 buses and 459 loops, with parallel transformers, must have an error of at most 10% of the diameter, and 5% at the median.

Its junctions are 80 to 180 m apart, and its plants can pass the voltage limits. The control has half the distances and half the plants.
"""

from harness import CONTROL, TOP, main
from harness.networks import city, write_area
from harness.summaries import referee


def check():
    write_area(city() if CONTROL else city(length=2, plants=2), TOP / "area")
    day = referee(TOP, "periods", TOP / "area")
    most, median = float(day["error_max"]), float(day["error_median"])
    return (
        most <= 0.10 and median <= 0.05,
        f"the error is {most:.1%} at most and {median:.1%} at the median",
    )


main(check)
