"""`error_mva` is at most 10% of the set's diameter.

A town of constant impedance and a battery hang on a stiff line, far from every limit, so the battery's range is all
that there is to offer. With `--control` the town takes constant power.
"""

import numpy as np
from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import Summary

SHARE = 0 if CONTROL else 1
DEVICES = f"""id,bus,kind,p_mw,q_mvar,e_mwh,soc,const_z_p,const_z_q
town,2,load,1.2,0.3,,,{SHARE},{SHARE}
store,2,battery,0.3,0.3,10,0.5,,
"""


def check():
    offered = Summary(stored.summarize(stored.area("area", DEVICES)))
    least, most = (offered.series(offered.extreme(np.array([it])))[0] for it in (-1 - 1j, 1 + 1j))
    diameter, error = abs(most - least), offered.periods[0]["error_mva"]
    return error <= 0.1 * diameter, (
        f"the set spans {diameter:.3f} of the battery's {abs(0.6 + 0.6j):.3f} MVA, and its error_mva is {error:.3f}"
    )


main(check)
