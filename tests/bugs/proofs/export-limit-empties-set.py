#!/usr/bin/env python3
"""Two solar parks without reactive control may not export. Turning them down keeps that, so the area must get a summary.

The control has no limit on the exchange.
"""

from lib import *


def test(folder, is_control):
    refused = 0
    for case, band in enumerate([{}, {"interface_voltage_pu": [1.01, 1.03]}]):
        parks = [
            dict(id=f"park{bus}", bus=bus, kind="solar", p_mw=15.0, profile="sun") for bus in (3, 2)
        ]
        s = town(parks, band if is_control else {**band, "exchange_mw": [0.0, np.inf]})
        model = Model(s)
        for v in model.band:
            excess, exchange = model.excess(model.fixed, v)
            if not (excess.max() < -0.05 and exchange.real.min() > 3):
                raise NoVerdict("the day with both parks off is not safe")
        code, text = summarize(s, folder / str(case))
        print(text)
        refused += code != 0
    return (
        refused > 0,
        f"{refused} of 2 areas got no summary, though with the parks off they import 3 MW or more, far from every limit",
    )


main(test)
