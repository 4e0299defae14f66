#!/usr/bin/env python3
"""A solar park's inverter can cancel its capacitor at every voltage in the band, and leave the 1 MVA line a fifth loaded. The area must get a summary.

The control has a narrower band.
"""

from lib import *


def test(folder, is_control):
    band = [1.01, 1.03] if is_control else [0.97, 1.03]
    s = town(
        [dict(id="park", bus=2, kind="solar", p_mw=5.0, q_mvar=4.0, profile="sun")],
        {"interface_voltage_pu": band},
    )
    s["devices"][0].update(p_mw=0.2, q_mvar=0.0)
    s["buses"], s["branches"] = (
        [[0.0, 0.0, 0.9, 1.1], [0.0, 3.0, 0.9, 1.1]],
        [[1, 2, 0.03, 0.18, 0.0, 1.0, 0.0, 0.0]],
    )
    model = Model(s)
    for v in np.linspace(*band, 5):
        if broken := model.judge(-model.fixed.sum(axis=1), np.full((96, 1), -3j * v * v), v, 0):
            raise NoVerdict(f"the known day fails at {v} pu: {broken}")
    code, text = summarize(s, folder)
    return code != 0, text


main(test)
