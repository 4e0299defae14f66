"""A town with 10 MW of fixed roofs, a solar error of 20% and a battery must keep its exchange within 1 Mvar either way.

The error moves Q by under 0.05 Mvar, so it must get a summary. Its three buses form a ring. The control has the ring open.
"""

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.model import Model
from harness.networks import battery, town
from harness.summaries import summarize


def check():
    roofs = dict(id="roofs", bus=3, kind="load", p_mw=-10.0, q_mvar=0.0)
    s = town(
        [roofs, battery("store", 3, 4, 4, 400)],
        {"forecast_error.load": 0.0, "forecast_error.solar": 0.2, "exchange_mvar": [-1.0, 1.0]},
        periods=1,
    )
    s["profiles"]["demand"] = [1.0]
    ring = [(1, 2), (2, 3), (3, 1)]
    s["branches"] = [[*ends, 0.01, 0.02, 0.0, 0.0, 0.0, 0.0] for ends in ring[: 3 - CONTROL]]
    model = Model(s)
    injected = model.fixed + np.array([[2j]]) @ model.C - np.outer(np.linspace(0, 2, 5), [0, 0, 1])
    excess, made = model.excess(injected, 1.0)
    if excess.max() > -0.05 or abs(made.imag).max() > 0.1:
        raise Stuck("the battery's 2 Mvar are not enough")
    code, text = summarize(s, TOP)
    return (
        code == 0,
        f"with 2 Mvar from the battery, Q stays from {made.imag.min():.3f} to {made.imag.max():.3f} under any shortfall. summarize said: {text[:110]}",
    )


main(check)
