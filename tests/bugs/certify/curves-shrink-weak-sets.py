"""With Q(U) on half of the solar plants, a set keeps 88% of its area, as it does behind rings.

The area has weak feeders. Such areas kept over 92% if the bounds on the curves' gaps were left out.
With `--control` it has rings.
"""

import csv

import numpy as np
from harness import CONTROL, TOP, main, rows
from harness.summaries import Summary, generated, must
from scipy.spatial import ConvexHull


def size(area, has_curves):
    devices = [it | {"q_of_u": ""} for it in rows(area / "devices.csv")]
    for plant in [it for it in devices if it["kind"] == "solar"][::2]:
        q = 0.33 * float(plant["p_mw"])
        plant |= dict(q_mvar=0, s_mva="", q_of_u=f"0.92:{q} 0.98:0 1.02:0 1.08:{-q}" * has_curves)
    with (area / "devices.csv").open("w") as file:
        csv.writer(file).writerows([devices[0], *(it.values() for it in devices)])
    out, start = TOP / f"summary-{has_curves}", rows(area / "profiles.csv")[20]["time"]
    must("summarize", area, "--out", out, "--start", start, "--periods", 1)
    offered, ways = Summary(out), np.exp(1j * np.radians(range(0, 360, 5)))
    return ConvexHull([offered.extreme(it)[:2] for it in ways[:, None]]).volume


def check():
    mix = "rings" if CONTROL else "weak-feeders"
    area = generated(TOP, "--areas", 1, "--mix", mix, "--buses", "600-600", "--seed", 3)
    share = size(area, True) / size(area, False)
    return share >= 0.88, f"with curves, a set of {mix} keeps {share:.0%} of its area"


main(check)
