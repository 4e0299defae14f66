"""A day on which a battery needs 13% of its charge to follow the interface's voltage is feasible, and must get a summary.

The far bus's limits are a little narrower than the band. The control's are narrower still, which is a harder day. `--day` has 96 periods.
"""

import sys

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.model import Model
from harness.networks import battery, town
from harness.summaries import summarize

BAND, EXCHANGE, LIMIT = [0.97, 1.03], 1.5 + 0j, 0.026 if CONTROL else 0.028
PERIODS, FAR_MWH = (96, 14.4) if "--day" in sys.argv else (12, 3)


def is_carried(model, voltage, far_mw):
    """With the near battery holding one exchange all day."""
    outputs = np.tile([0j, far_mw], (len(model.fixed), 1))
    for _ in range(8):
        excess, made = model.excess(model.fixed + outputs @ model.C, voltage)
        outputs[:, 0] += made - EXCHANGE
    energy = model.e0 - np.cumsum(model.drain(outputs.real), axis=0)
    is_charged = ((model.emin <= energy) & (energy <= model.emax)).all()
    return is_charged and excess.max() < 0 and abs(made - EXCHANGE).max() < 1e-6


def check():
    area = town([], {"interface_voltage_pu": BAND}, periods=PERIODS)
    area["base"], area["buses"][2] = 1.0, [0.0, 0.0, 1 - LIMIT, 1 + LIMIT]
    area["branches"] = [
        [1, 2, 0.0003, 0.001, 0.0, 8.0, 0.0, 0.0],
        [2, 3, 0.03, 0.015, 0.0, 3.0, 0.0, 0.0],
    ]
    area["devices"] = [
        dict(id="factory", bus=2, kind="load", p_mw=1.5),
        battery("near", 2, 3, 3, 1.5 * PERIODS),
        battery("far", 3, 2, 0, FAR_MWH),
    ]
    far_mw = 0.16 if CONTROL else 0.09
    if not all(is_carried(Model(area), *end) for end in zip(BAND, [far_mw, -far_mw], strict=True)):
        raise Stuck("the day is not feasible")
    code, said = summarize(area, TOP)
    return code == 0, said


main(check)
