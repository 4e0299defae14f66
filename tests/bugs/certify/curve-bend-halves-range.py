"""A set has nearly all of an area's range.

A solar plant of 1 MW, far from any limit, has a Q(P) curve that bends at half power. With `--control` it is straight.
With `--p-of-u` another plant has a P(U) curve.
"""

import sys

import numpy as np
from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import Summary

DEVICES = f"""id,bus,kind,p_mw,q_mvar,q_of_p,p_of_u
park,2,solar,1,,0:0 {"" if CONTROL else "0.5:0 "}1:-0.3,
roof,2,solar,0.01,0.4,,
"""
if "--p-of-u" in sys.argv:
    DEVICES += "barn,2,load,-0.01,0,,1.005:-0.01 1.1:0\n"


def check():
    offered = Summary(stored.summarize(stored.area("area", DEVICES)))
    least, most = (offered.extreme(np.array([way + 0j]))[0] for way in (-1, 1))
    return most - least > 0.9, f"the set has {most - least:.2f} MW of the plant's 1 MW"


main(check)
