"""After the summary, a battery's efficiency changes. Outputs that `dispatch` gave before still keep every limit, so it must give some.

The control changes nothing.
"""

import copy

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.model import Model
from harness.networks import battery, town, write_area
from harness.summaries import certified, dispatch

PERIODS = 6


def check():
    stores = [battery("a", 2, 1, 0.5, 0.5), battery("b", 3, 0.6, 0.2, 0.2)]
    stores = [it | {"efficiency": 0.9, "soc": 0.02} for it in stores]
    area = town(stores, {"battery_reserve": 0, "battery_end_charge": 0}, periods=PERIODS)
    summary, model, tried = certified(area, TOP), Model(area), 0
    for seed in range(20):
        angles = np.random.default_rng(seed).uniform(0, 2 * np.pi, PERIODS)
        series = summary.series(summary.extreme(np.exp(1j * angles)))
        earlier, said = dispatch(model, TOP / "area", TOP / "summary", series, 1.0)
        if earlier is None:
            raise Stuck(said)
        for name, efficiency in [("a", 0.97), ("b", 0.97)]:
            changed = copy.deepcopy(area)
            store = next(it for it in changed["devices"] if it["id"] == name)
            store["efficiency"] = 0.9 if CONTROL else efficiency
            if Model(changed).judge(series, earlier, 1.0, summary.tolerance):
                continue
            write_area(changed, TOP / "changed")
            outputs, said = dispatch(model, TOP / "changed", TOP / "summary", series, 1.0)
            tried += 1
            if outputs is None:
                return False, f"series {seed}, with {name} at {efficiency}: {said}"
    if not tried:
        raise Stuck("the earlier outputs never fitted")
    return True, f"all {tried} were dispatched"


main(check)
