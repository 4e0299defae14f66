#!/usr/bin/env python3
"""`outer` must hold the exchange of a CHP plant that gives its limit_profile's share of its rating, within s_mva.

The control's s_mva is the rating, which changes no limit that binds.
"""

from lib import *


def test(folder, is_control):
    plant = dict(
        id="plant",
        bus=3,
        kind="chp",
        p_mw=5.0,
        q_mvar=1.0,
        s_mva=5.0 if is_control else 4.0,
        p_min_mw=1.0,
        profile="half",
        limit_profile="half",
    )
    s = town([plant], periods=4)
    s["profiles"]["half"] = [0.5] * 4
    summary, model = certified(s, folder), Model(s)
    excess, exchange = model.excess(model.fixed + np.full((4, 1), 2.5) @ model.C, 1.0)
    if excess.max() > 0:
        raise NoVerdict("the network doesn't carry that output")
    outer, x = np.array(summary.periods[0]["outer"]), exchange[0]
    beyond = (
        (outer[:, :2] @ [x.real, x.imag] - outer[:, 2]) / np.hypot(outer[:, 0], outer[:, 1])
    ).max()
    print(
        f"half of 5 MW makes an exchange of {x.real:.3f} MW, and the summary's plan is {summary.periods[0]['plan'][0]:.3f} MW"
    )
    return (
        beyond > 1e-3,
        f"the plant's own plan of 2.5 MW is {max(beyond, 0):.3f} MVA outside outer",
    )


main(test)
