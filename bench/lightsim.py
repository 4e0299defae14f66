#!/usr/bin/env python3
"""Times lightsim2grid's AC check of branch outages on one core, to put beside the optimiser's.

It needs lightsim2grid and pandapower, whose copies of the PEGASE grids it uses.
"""

import time
import warnings

import numpy as np
import pandapower
from lightsim2grid.contingencyAnalysis import ContingencyAnalysisCPP
from lightsim2grid.network import init_from_pandapower
from pandapower import networks

OUTAGES = 300
# 0.1 MVA, as in the optimiser.
TOLERANCE_PU = 1e-3


def main() -> None:
    warnings.simplefilter("ignore")
    for name in ("case1354pegase", "case2869pegase", "case9241pegase"):
        net = getattr(networks, name)()
        pandapower.runpp(net, numba=False)
        grid = init_from_pandapower(net)
        first = net.res_bus.vm_pu.values * np.exp(1j * np.radians(net.res_bus.va_degree.values))
        voltages = grid.ac_pf(first, 20, 1e-8)
        analysis = ContingencyAnalysisCPP(grid)
        branches = len(net.line) + len(net.trafo)
        for branch in np.random.default_rng(1).choice(branches, OUTAGES, replace=False):
            analysis.add_n1(int(branch))
        began = time.process_time()
        analysis.compute(voltages, 20, TOLERANCE_PU)
        analysis.compute_flows()
        seconds, solved = time.process_time() - began, analysis.nb_solved()
        print(f"{name}: {1e6 * seconds / solved:.0f} us for each of {solved} outages")


if __name__ == "__main__":
    main()
