"""A day that needs 97% of a battery's charge to follow the interface's voltage is feasible, and must get a summary.

The far bus's limits are narrower than the band. The control's battery is a quarter larger.
"""

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.model import Model
from harness.networks import battery, town
from harness.summaries import summarize

BAND, FAR_MW, EXCHANGE = [0.97, 1.03], [0.425, -0.43], 3.2 + 0.8j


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
    far = battery("far", 3, 3, 0, 3.6 if CONTROL else 2.92) | {"efficiency": 0.9}
    area = town([battery("near", 2, 6, 6, 8), far], {"interface_voltage_pu": BAND}, periods=12)
    area["buses"][2] = [0.0, 0.0, 0.975, 1.025]
    area["branches"][0][2:4], area["branches"][1][2:4] = [0.003, 0.01], [1.2, 0.6]
    if not all(is_carried(Model(area), *end) for end in zip(BAND, FAR_MW, strict=True)):
        raise Stuck("the day is not feasible")
    code, said = summarize(area, TOP)
    return code == 0, said


main(check)
