#!/usr/bin/env python3
"""A pandapower store whose range of Q leaves out 0, and whose plan is at its sn_mva, must not cost the area its summary.

The control's stores plan half their power.
"""

from lib import *


def test(folder, is_control):
    tried, refused = 0, 0
    for rating in (1.0, 2.0, 3.0):
        for q in (0.1, 0.2, 0.3):
            row = dict(
                p_mw=rating / 2 if is_control else rating,
                q_mvar=q,
                sn_mva=rating,
                min_p_mw=-rating,
                max_p_mw=rating,
            )
            row.update(min_q_mvar=q, max_q_mvar=q, soc_percent=20.0)
            park = dict(id="park", bus=2, kind="solar", p_mw=3.0, q_mvar=1.0, profile="sun")
            for hours, more in [(4, ["--coarse"]), (1000, [])]:
                s = town(
                    [
                        dict(
                            id="storage:0",
                            bus=3,
                            kind="battery",
                            p_mw=rating,
                            row={**row, "max_e_mwh": hours * rating},
                        ),
                        park,
                    ]
                )
                s["pandapower"] = True
                code, text = summarize(s, folder / str(tried), *more)
                tried, refused = tried + 1, refused + (code != 0)
                if code != 0:
                    print(f"{rating:g} MVA, {q} Mvar, {hours} h {' '.join(more)}: {text}")
    return (
        refused > 0,
        f"{refused} of {tried} summaries of an area that is far from every network limit were refused",
    )


main(test)
