"""A set goes on past a regulator's last tap, while every voltage is lawful.

A battery of 2 MW moves the voltage by 0.04 pu either way, against limits of 0.9 and 1.1. The taps move it by 0.0125.
With `--control` they move it by 0.1.
"""

import numpy as np
from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import Summary

NETWORK = """mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 Inf -Inf 1 1 1 Inf -Inf];
mpc.branch = [1 2 0.02 0.002 0 5 0 0 0 0 1 -360 360; 2 3 0.001 0.01 0 5 0 0 1 0 1 -360 360];
"""
DEVICES = "id,bus,kind,p_mw,q_mvar,e_mwh,soc\nstore,3,battery,2,0.1,20,0.5\n"
RATIO = [0.9, 1.1] if CONTROL else [0.9875, 1.0125]
REGULATOR = (
    f"regulators = [{{ branch = 2, voltage_pu = [0.99, 1.01], ratio = {RATIO}, step = 0.00625 }}]\n"
)


def check():
    offered = Summary(stored.summarize(stored.area("area", DEVICES, REGULATOR, NETWORK)))
    least, most = (offered.extreme(np.array([way + 0j]))[0] for way in (-1, 1))
    return most - least > 0.9 * 4, f"the set has {most - least:.2f} MW of the battery's 4 MW"


main(check)
