#!/usr/bin/env python3
"""An area with no plant states only `forecast_error.load`. The manual gives each error a default and requires neither, so it must get a summary.

The control states both.
"""

from lib import *


def test(folder, is_control):
    errors = {"forecast_error.load": 0.05} | ({"forecast_error.solar": 0.0} if is_control else {})
    code, text = summarize(town([battery("store", 3, 4, 2, 16)], errors), folder)
    return code != 0, text


main(test)
