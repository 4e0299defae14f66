#!/usr/bin/env python3
"""A town's only flexible device is a 10 MW battery with ample energy and no reactive control. The set must offer what a straight line can hold.

On the interface's own bus that is all 20 MW. Behind the transformer it is at least 1 MW, within the 1 kVA that a dispatch may miss.
The control gives the battery 1 Mvar each way.
"""

from lib import *


def test(folder, is_control):
    lines, shows = [], False
    for bus, length in [(2, 1.0), (1, 20.0)]:
        s = town([battery("store", bus, 10, 1.0 * is_control, 1000)])
        model = Model(s)
        made = model.flow(
            model.fixed[0] + np.linspace(-length / 2, length / 2, 21)[:, None] @ model.C, 1.0
        )[2]
        if (
            abs(made.imag - np.interp(made.real, made.real[[-1, 0]], made.imag[[-1, 0]])).max()
            > 0.8e-3
        ):
            raise NoVerdict("the true region is not that straight")
        summary, weights = certified(s, folder / str(bus)), (np.arange(96) == 0) + 0j
        offered = (
            summary.series(summary.extreme(weights)) - summary.series(summary.extreme(-weights))
        )[0].real
        shows |= offered < 0.95 * length
        lines.append(
            f"at bus {bus} period 0 offers {offered:.3f} MW, where a line of {length:.0f} MW holds, and error_mva is {summary.periods[0]['error_mva']:.1f}"
        )
    return shows, "; ".join(lines)


main(test)
