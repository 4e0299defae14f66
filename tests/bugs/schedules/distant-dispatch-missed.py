"""An unhurried schedule has no violation that some dispatch avoids.

Eight like regions hang together by their first buses. One region's lawful dispatch, repeated in each, is lawful
for the whole. But a random start must find it in all of them at once. `--control` has one region.
"""

import numpy as np
from harness import CONTROL, bypass, main

REGIONS = 1 if CONTROL else 8


def check():
    case = bypass.mesh()
    for name, bus_columns in dict(bus=1, gen=1, branch=2, gencost=0).items():
        shift = 100 * (np.arange(case[name].shape[1]) < bus_columns)
        case[name] = np.vstack([case[name] + n * shift for n in range(REGIONS)])
    case["bus"][1:, 1] = 1
    ties = [[1, 100 * n + 1, 0.1, 1, 0, 10, 0, 0, 0, 0, 1] for n in range(1, REGIONS)]
    case["branch"] = np.vstack([case["branch"], *ties])
    return bypass.first_schedule_is_lawful(case, lambda *one: [np.tile(it, REGIONS) for it in one])


main(check)
