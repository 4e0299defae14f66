#!/usr/bin/env python3
"""A far battery holds its bus's voltage by giving when the band is low and taking when it is high. A near one keeps the exchange steady.

Both have the energy to do so all day, so the area must get a summary. In the control the far bus's limits are wider than the band.
"""

from lib import *


def test(folder, is_control):
    width = 0.035 if is_control else 0.025
    s = town(
        [battery("near", 2, 6, 6, 60), battery("far", 3, 3, 0, 60)],
        {"interface_voltage_pu": [0.97, 1.03]},
    )
    s["branches"] = [[1, 2, 0.003, 0.01, 0.0, 0.0, 0.0, 0.0], [2, 3, 1.2, 0.6, 0.0, 0.0, 0.0, 0.0]]
    s["buses"] = s["buses"][:2] + [[0.0, 0.0, 1 - width, 1 + width]]
    model, series = Model(s), -Model(s).fixed.sum(axis=1)
    for v in np.linspace(*model.band, 7):
        outputs = np.tile([0j, (1 - v) / 0.03 * 0.8], (96, 1))
        for _ in range(8):
            outputs[:, 0] += model.flow(model.fixed + outputs @ model.C, v)[2] - series
        if broken := model.judge(series, outputs, v, 0):
            raise NoVerdict(f"the known day fails at {v} pu: {broken}")
    code, text = summarize(s, folder)
    return code != 0, f"one series is carried at seven voltages across the band: {text}"


main(test)
