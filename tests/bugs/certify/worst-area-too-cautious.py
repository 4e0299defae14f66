"""a187 of `generate --areas 380 --seed 1` must keep 0.95 of its true region's largest convex part, with an error of at most 10%, and 5% at the median.

`a187-reference.json` is from `referee reference --periods 12 --rays 32`. Make it again if the generator changes.
The control judges only the error, of the weak feeders a126, whose set has over 0.9 of the area of its `outer`.
"""

from pathlib import Path

from harness import CONTROL, TOP, main
from harness.summaries import generated, referee


def check():
    area = generated(TOP, "--areas", 380, "--seed", 1, name="a126" if CONTROL else "a187")
    day = referee(TOP, "periods", area)
    most, median = float(day["error_max"]), float(day["error_median"])
    holds, line = (
        most <= 0.10 and median <= 0.05,
        f"{area.name}: the error is {most:.1%} at most and {median:.1%} at the median",
    )
    if CONTROL:
        return holds, line
    reference = Path(__file__).with_name("a187-reference.json")
    kept = referee(TOP, "coverage", area, "--reference", reference)
    return holds and float(
        kept["of_convex"]
    ) >= 0.95, f"{line}, and period 12 keeps {kept['of_convex']} of the largest convex part"


main(check)
