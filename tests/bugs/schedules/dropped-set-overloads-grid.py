"""docs/api.md: if a set reaches past the enrolment with its further columns, and the setpoints pass the limits, "the area gets its fallback".

An area that is enrolled for 20 MW saves a set of 9,000 MW, which is 9 MW in kW. The figure is the coefficient of a further column
that is fixed at 1, so the registry doesn't see it. The area does get its fallback, but only once a whole solve has used up the time.
Eight other areas are then left on their plans, which overload their line. With --control the figure is 9.
"""

import sys

from harness import CONTROL, Failed, main, say
from harness.extremes import ODD, Extremes, figures, period

SHARE = 1 if "--whole-day" in sys.argv else 4


def check():
    x = Extremes(
        side=23,
        rating=250,
        periods=96 // SHARE,
        deadline_s=120 // SHARE,
        secure=True,
        ramps=True,
        pocket=True,
        threads=1,
    )
    mw = 9 if CONTROL else 9000
    facets = [
        (1, 0, -mw, 1),
        (-1, 0, mw, 1),
        (0, 1, 0, 1),
        (0, -1, 0, 1),
        (0, 0, 1, 1),
        (0, 0, -1, -1),
    ]
    try:
        x.submit(ODD, period(facets, more=["base_load"]))
    except Failed as failed:
        say(failed)
    schedule, took, files = x.play_gate()
    if not schedule:
        return False, "the cycle was skipped"
    is_sound = files["costs"]["overload_mw"] < 0.01 and not files["security"]["unsecured"]
    return is_sound and schedule.on_fallback <= 1, figures(schedule, took, files)


main(check)
