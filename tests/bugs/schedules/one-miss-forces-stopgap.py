"""docs/api.md holds what an area may send to its enrolment, so that no area's summary harms the solve that all wait for.

An area that is enrolled for 20 MW states a `miss` of a million: 1 MW, given in W. The registry saves it.
The solve then takes all of its time, and the stopgap is published, with no contingency checked.
The grid has 530 buses, ramps and contingencies. With --control the miss is 1 MW. It holds if the summary is refused or dropped, too.
"""

import sys

from harness import CONTROL, Failed, main, say
from harness.extremes import ODD, Extremes, figures, period

# A day of 96 periods with the default deadline, or a quarter of each.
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
    try:
        x.submit(ODD, period(miss=(1 if CONTROL else 1e6,) * 5))
    except Failed as failed:
        say(failed)
    schedule, took, files = x.play_gate()
    if not schedule:
        return False, "the cycle was skipped"
    is_sound = files["costs"]["overload_mw"] < 0.01 and not files["security"]["unsecured"]
    return is_sound and schedule.on_fallback <= 1, figures(schedule, took, files)


main(check)
