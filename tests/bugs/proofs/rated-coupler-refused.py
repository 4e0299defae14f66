#!/usr/bin/env python3
"""A rated coupler in a low-voltage mesh that carries a tenth of its rating must not cost the area its summary.

The control gives the coupler a reactance of 1e-4 pu, which is 0.16 microohms at 400 V.
"""

from lib import *


def test(folder, is_control):
    refused, cases = (
        0,
        [(rating, soc) for rating in (0.08, 0.09, 0.1, 0.109297, 0.12) for soc in (0.001, 0.5)],
    )
    for case, (rating, soc) in enumerate(cases):
        lines = [
            [1, 2, 2.26331, 0.723792, 0.0],
            [1, 3, 1.03175, 0.44832, 0.0],
            [3, 4, 0.34174, 1.09642, 0.000250779],
        ]
        lines += [[4, 2, 0.504653, 0.758403, 0.0], [3, 2, 13.2444, 5.21708, 0.0]]
        s = town([], periods=7)
        s["vg"], s["buses"] = 1.02318, [[0.0, 0.0, 0.97318, 1.07327] for _ in range(4)]
        s["buses"][1][0] = 0.000422165
        s["branches"] = [line + [0.0, 0.0, 0.0] for line in lines]
        s["branches"].insert(3, [4, 2, 0.0, 1e-4 if is_control else 0.0, 0.0, rating, 0.0, 0.0])
        s["profiles"]["cycle"] = [-0.6056, -0.2278, 0.1897, 0.5741, 0.8584, 0.9931, 0.9545]
        s["devices"] = [
            dict(
                id="a",
                bus=2,
                kind="battery",
                p_mw=0.0994273,
                q_mvar=0.0669679,
                s_mva=0.107006,
                e_mwh=0.397709,
                soc=soc,
                efficiency=0.663171,
            ),
            dict(
                id="b",
                bus=3,
                kind="battery",
                p_mw=0.134811,
                q_mvar=0.06428,
                e_mwh=0.539244,
                soc=1.0,
                efficiency=0.786739,
            ),
            dict(
                id="c",
                bus=4,
                kind="battery",
                p_mw=0.188238,
                q_mvar=0.145681,
                s_mva=0.188238,
                e_mwh=0.0188238,
                soc=0.0,
                efficiency=0.660668,
                profile="cycle",
            ),
        ]
        model = Model(s)
        if not model.flow(model.fixed, s["vg"])[1][:, 3].max() < rating / 6:
            raise NoVerdict("the idle day loads the coupler")
        code, text = summarize(s, folder / str(case))
        if code != 0:
            print(f"rated {rating} MVA, first battery at {soc}: {text}")
            refused += 1
    return (
        refused > 0,
        f"{refused} of {len(cases)} areas whose coupler is under a sixth loaded with the stores idle got no summary",
    )


main(test)
