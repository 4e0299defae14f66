#!/usr/bin/env python3
"""A pandapower store that starts below its min_e_mwh must still end with battery_end_charge.

Refusing the file is a right answer too. The control has no min_e_mwh.
"""

from lib import *


def test(folder, is_control):
    row = dict(
        p_mw=0.0,
        q_mvar=0.0,
        min_p_mw=-2.0,
        max_p_mw=2.0,
        min_q_mvar=-1.0,
        max_q_mvar=1.0,
        max_e_mwh=10.0,
        soc_percent=5.0,
    )
    row["min_e_mwh"] = 0.0 if is_control else 2.0
    s = town(
        [dict(id="storage:0", bus=3, kind="battery", p_mw=2.0, row=row)],
        {"battery_end_charge": 0.5},
    )
    s["pandapower"] = True
    code, text = summarize(s, folder)
    if code != 0:
        if is_control or "storage" not in text:
            raise NoVerdict(text)
        return False, f"the store is refused by name: {text}"
    summary, model = Summary(folder / "summary"), Model(s)
    series = summary.series(summary.extreme(-np.ones(96, complex)))
    outputs, text = dispatch(model, folder / "area", folder / "summary", series, 1.0)
    if outputs is None:
        raise NoVerdict(text)
    end = 0.5 - outputs.real.sum() / 4
    return (
        end < 5.0 - 1e-3,
        f"a certified series leaves the store, which began with 0.5 MWh, with {end:.2f} MWh, where battery_end_charge asks for 5",
    )


main(test)
