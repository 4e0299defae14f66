"""A summary of 0.1.0 that doesn't hold as the files are read today must get a warning from `check`, and be refused by `dispatch`.

With a solar error, all fixed generation may now fall short. 0.1.0 left no room for that. The archive holds its summary of this area.
The control summarizes with the program under test.
"""

import tarfile
from pathlib import Path

import numpy as np
from harness import CONTROL, TOP, main
from harness.model import Model
from harness.networks import battery, town, write_area
from harness.summaries import Summary, certified, dispatch, must

STORED = Path(__file__).with_suffix(".tar.xz")


def area():
    roofs = dict(id="roofs", bus=3, kind="load", p_mw=-4.0, q_mvar=0.0)
    s = town(
        [roofs, battery("store", 3, 8, 2, 400)],
        {"forecast_error.load": 0.0, "forecast_error.solar": 0.3},
        periods=1,
    )
    s["branches"][0][5] = 6.0
    return s


def check():
    s = area()
    if CONTROL:
        certified(s, TOP)
    else:
        write_area(s, TOP / "area")
        with tarfile.open(STORED) as stored:
            stored.extractall(TOP)
    checked = must("check", TOP / "area", "--summary", TOP / "summary")
    summary, model = Summary(TOP / "summary"), Model(s)
    series = summary.series(summary.extreme(np.array([1 + 0j])))
    outputs, text = dispatch(model, TOP / "area", TOP / "summary", series, 1.0)
    if outputs is None:
        return "warning" in checked, f"dispatch refused it, and check said: {checked}"
    injected = model.fixed + outputs @ model.C
    injected[0, 2] -= 0.3 * 4
    loading = model.flow(injected, 1.0)[1][0, 0] / 6
    said = "warned" if "warning" in checked else "gave no warning"
    return (
        loading <= 1 + 1e-6,
        f"check {said}, dispatch gave outputs for {series[0].real:.3f} MW, and with 30% less from the roofs they load the first line to {loading:.1%}",
    )


main(check)
