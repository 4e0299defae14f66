"""`error_mva` is at most 10% of the set's diameter.

A fixed plant with P(U) and a battery hang on a weak line. Towards import the voltage is far below the curve's knee,
but `outer` lets the plant turn down there. With `--control` the line is stiff.
"""

import numpy as np
from harness import CONTROL, cases, main
from harness import stored_day as stored
from harness.summaries import Summary

NETWORK = cases.ONE_LINE if CONTROL else cases.ONE_LINE.replace("0.001 0.002", "0.03 0.03")
DEVICES = """id,bus,kind,p_mw,q_mvar,e_mwh,soc,p_of_u
park,2,load,-1,0,,,1.06:-1 1.1:0
store,2,battery,0.6,0.6,20,0.5,
"""


def check():
    offered = Summary(stored.summarize(stored.area("area", DEVICES, network=NETWORK)))
    least, most = (offered.series(offered.extreme(np.array([it])))[0] for it in (-1 - 1j, 1 + 1j))
    diameter, error = abs(most - least), offered.periods[0]["error_mva"]
    return error <= 0.1 * diameter, (
        f"the set spans {diameter:.3f} of the battery's {abs(1.2 + 1.2j):.3f} MVA, and its error_mva is {error:.3f}"
    )


main(check)
