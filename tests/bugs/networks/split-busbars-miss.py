"""Two regulated busbars, each at its own voltage within the band, must make the exchange with the dispatch for those voltages.

In the control they have the same voltage.
"""

import numpy as np
from harness import CONTROL, TOP, main
from harness.model import Model
from harness.networks import battery, town
from harness.summaries import certified, dispatch

BAND = [1.0, 1.04]


def check():
    s = town(
        [battery("far", 4, 8, 3, 400), battery("near", 3, 4, 3, 400)],
        {"interface_voltage_pu": BAND, "regulated_substation": True},
        periods=1,
    )
    s["buses"] = [[0.0, 0.0, 0.9, 1.1]] * 3 + [[0.0, 0.0, 0.96, 1.06]]
    s["branches"] = [[1, busbar, 0.01, 0.3, 0.0, 40.0, 1.0, 0.0] for busbar in (2, 3)] + [
        [2, 4, 1.0, 0.6, 0.0, 10.0, 0.0, 0.0]
    ]
    summary, model, worst = certified(s, TOP), Model(s), (0, "")
    sections = np.array([[0, 1, 0, 1], [0, 0, 1, 0]])
    for angle in np.radians(np.arange(0, 360, 30)):
        series = summary.series(summary.extreme(np.exp([1j * angle])))
        for one, other in zip(BAND, BAND if CONTROL else BAND[::-1]):
            outputs, text = dispatch(model, TOP / "area", TOP / "summary", series, one, other)
            if outputs is None:
                return False, f"with the busbars at {one} and {other} pu: {text}"
            parts = (model.fixed + outputs @ model.C) * sections
            excesses, made = zip(*map(model.excess, parts[:, None], (one, other)))
            if max(excesses[0][0, [2, 5, 6, 8]].max(), excesses[1][0, 7]) > 1e-6:
                return False, f"with the busbars at {one} and {other} pu, a limit is broken"
            miss = abs(sum(made)[0] - series[0])
            worst = max(
                worst,
                (
                    miss,
                    f"with the busbars at {one} and {other} pu, the certified {series[0]:.2f} MVA is missed by {miss:.4f} MVA",
                ),
            )
    return worst[0] <= 1.001e-3 + summary.tolerance[0], worst[1]


main(check)
