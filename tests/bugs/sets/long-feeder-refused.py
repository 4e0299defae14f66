#!/usr/bin/env python3
"""A single feeder of 2,200 buses, whose voltage falls by 2% in all, with usual forecast errors, must get a summary.

The control has the same load and impedance over 1,000 buses.
"""

from lib import *


def test(folder, is_control):
    count = 1000 if is_control else 2200
    s = feeder(count, 0.02, {"forecast_error.load": 0.05, "forecast_error.solar": 0.1})
    z, v = complex(*s["branches"][0][2:4]) / s["base"], np.full(count, 1.01, complex)
    for _ in range(30):
        v = 1.01 - z * np.cumsum(np.cumsum(np.conj(1.1 * (4 + 1j) / count / v)[::-1])[::-1])
    if abs(v).min() < 0.98:
        raise NoVerdict("the feeder is not lightly loaded")
    code, text = summarize(s, folder)
    return (
        code != 0,
        f"{count} buses, none under {abs(v).min():.3f} pu with the plants off and a tenth more load: {text}",
    )


main(test)
