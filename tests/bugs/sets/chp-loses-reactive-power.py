#!/usr/bin/env python3
"""A CHP plant with 2 Mvar each way runs until the day's last period. Its reactive power must be on offer, and within `outer`, while it runs.

In the control it runs to the end.
"""

from lib import *


def test(folder, is_control):
    plant = dict(id="chp", bus=3, kind="chp", p_mw=5.0, q_mvar=2.0, p_min_mw=2.0, profile="plan")
    s = town([plant, battery("store", 2, 1, 0.2, 4)])
    s["profiles"]["plan"] = np.r_[np.full(95, 0.8), 0.8 * is_control]
    summary, weights = certified(s, folder), 1j * (np.arange(96) == 0)
    width = (summary.series(summary.extreme(weights)) - summary.series(summary.extreme(-weights)))[
        0
    ].imag
    return (
        width < 4,
        f"period 0 offers {width:.2f} of its devices' 4.4 Mvar, and error_mva is {summary.periods[0]['error_mva']:.3f}",
    )


main(test)
