#!/usr/bin/env python3
"""A feeder of 500 buses states a load error of 0.2. A known dispatch survives the worst such error with 3% of its rating to spare, so it must get a summary.

The control states 0.02, with as much to spare.
"""

from lib import *


def test(folder, is_control):
    errors = {"forecast_error.load": 0.02 if is_control else 0.2, "forecast_error.solar": 0.0}
    make = lambda rating: feeder(500, 0.07, errors, sun=0.0, rating=rating, least=0.88)
    model = Model(make(1.0))
    outputs = 0.55j * model.qmax  # The inverters give the loads' Q.
    needed = 1 + max(model.worst_error(0, outputs, v)[0] for v in model.band)
    s = make(float(needed / 0.97))
    model = Model(s)
    if max(model.worst_error(0, outputs, v)[0] for v in model.band) > -0.01:
        raise NoVerdict("the known dispatch has no room")
    code, text = summarize(s, folder)
    return code != 0, f"the worst error loads the feeder to 97%: {text}"


main(test)
