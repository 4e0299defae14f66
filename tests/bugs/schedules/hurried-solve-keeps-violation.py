"""A scheduler's first schedule has no violation that its own search can avoid.

From 500 buses on, that search waits until after publishing, as it does in haste. So this needs no slow machine:
a small mesh gets 500 idle spurs, which change no flow. With `--control` it gets 5.
"""

import numpy as np
from harness import CONTROL, bypass, main

SPURS = range(1000, 1005 if CONTROL else 1500)


def check():
    case = bypass.mesh()
    buses = [[n, 1, 0, 0, 0, 0, 1, 1, 0, 400, 1, 1.2, 0.8] for n in SPURS]
    branches = [[1, n, 0.01, 0.1, 0, 0, 0, 0, 0, 0, 1] for n in SPURS]
    case |= dict(bus=np.r_[case["bus"], buses], branch=np.r_[case["branch"], branches])
    return bypass.first_schedule_is_lawful(
        case, lambda voltages, outputs: (np.r_[voltages, [voltages[0]] * len(SPURS)], outputs)
    )


main(check)
