"""Where a few witnesses leave the proof no tube, the others keep their reach.

The worst period of this very weak feeder kept under 0.07 of the area of `outer`, and must keep twice that. The control is a radial area.
"""

from harness import CONTROL, TOP, main
from harness.summaries import generated, referee


def check():
    mix = "radial" if CONTROL else "weak-feeders"
    area = generated(TOP, "--areas", 1, "--seed", 1, "--mix", mix, "--buses", 100)
    kept = float(referee(TOP, "periods", area)["of_outer_min"])
    return kept >= 0.14, f"{mix}: the worst period keeps {kept} of the area of outer"


main(check)
