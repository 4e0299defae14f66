"""A summary must keep 0.7 of what trading with the stores of a strained area saves.

The trader that it is compared with has no network beyond `outer`. The control is a radial area.
"""

from harness import CONTROL, TOP, main
from harness.summaries import generated, referee


def check():
    mix = "radial" if CONTROL else "weak-feeders"
    area = generated(TOP, "--areas", 1, "--seed", 1, "--mix", mix, "--buses", 100)
    kept = float(referee(TOP, "value", area, "--days", "two-peaks")["of_estimate"])
    return kept >= 0.7, f"{mix}: the summary keeps {kept} of the savings"


main(check)
