#!/usr/bin/env python3
"""A CHP plant whose `limit_profile` lets it give nothing in period 1 must not be told to give power then, unless that is refused.

In the control its plan is 0 then too.
"""

from lib import *


def test(folder, is_control):
    def area(limit):
        plant = dict(
            id="chp",
            bus=3,
            kind="chp",
            p_mw=5.0,
            q_mvar=1.0,
            p_min_mw=2.0,
            profile="plan",
            limit_profile="most",
        )
        s = town([plant, battery("store", 2, 1, 1, 4)], periods=2)
        s["profiles"].update(plan=[0.8, 0 if is_control else 0.8], most=[1, limit])
        write_area(s, folder / "area")
        return s

    s = area(0)
    code, text = summarize(s, folder)
    if code != 0:
        return False, f"refused: {text}"
    summary = Summary(folder / "summary")
    outputs, text = dispatch(
        Model(s),
        folder / "area",
        folder / "summary",
        summary.series(summary.extreme(np.ones(2, complex))),
        1.0,
    )
    if outputs is None:
        raise NoVerdict(text)
    return outputs[
        1, 0
    ].real > 1e-6, f"it may give 0 MW in period 1, and is told to give {outputs[1, 0].real:.3f}"


main(test)
