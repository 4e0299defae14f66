#!/usr/bin/env python3
"""`dispatch` must follow every series that meets the summary's facets and links.

The control gives the battery reactive power, so that a kVA of exchange can't buy MWh of stored energy.
"""

from lib import *


def test(folder, is_control):
    tried, refused = 0, []
    band = {"interface_voltage_pu": [1.01, 1.03]}
    for case, (power, hours, settings) in enumerate(
        [(5.0, 4, {}), (10.0, 4, band), (10.0, 8, band)]
    ):
        store = dict(
            id="store",
            bus=3,
            kind="battery",
            p_mw=power,
            e_mwh=hours * power,
            soc=0.5,
            efficiency=0.95,
        )
        if is_control:
            store["q_mvar"] = power / 2
        s = town([store, dict(id="wind", bus=2, kind="wind", p_mw=10.0, profile="wind")], settings)
        here = folder / str(case)
        summary, model, random = certified(s, here), Model(s), np.random.default_rng(0)
        ways = [np.full(96, 1j**k, complex) for k in range(4)] + [
            np.exp(2j * np.pi * random.random(96)) for _ in range(6)
        ]
        corners = [x for x in map(summary.extreme, ways) if x is not None]
        for corner in corners:
            # A little way towards the middle, so that no solver's tolerance is to blame.
            x = corner + 1e-5 * (np.mean(corners, axis=0) - corner)
            if summary.breach(x) > 1e-9:
                continue
            tried += 1
            outputs, text = dispatch(
                model, here / "area", here / "summary", summary.series(x), np.mean(model.band)
            )
            broken = (
                text
                if outputs is None
                else model.judge(summary.series(x), outputs, np.mean(model.band), summary.tolerance)
            )
            if broken:
                print(f"battery of {power:g} MW and {hours} h: {broken}")
                refused.append(broken)
    if tried < 10:
        raise NoVerdict("too few series could be drawn from the sets")
    return bool(
        refused
    ), f"dispatch failed on {len(refused)} of {tried} series that meet every facet and link"


main(test)
