"""A ring has a switched capacitor on either side of its weakest line. The load forecast changes after the summary.

`dispatch` then judges its outputs only with both capacitors off, half on, and on. In pandapower their controllers
come to rest with one on and one off, and the line is overloaded. The control summarizes again on the new forecast.
"""

import numpy as np
import pandas as pd
from harness.replay import AREA, OUT, apply, battery, corners, dispatch, flow, imported, pp
from harness.script import CONTROL, Stuck, main
from harness.summaries import Summary, must
from pandapower.control import ConstControl, DiscreteShuntController
from pandapower.timeseries import DFData

RISE = 2.6


def check():
    net = pp.create_empty_network()
    pp.create_buses(net, 3, 20.0, min_vm_pu=0.9, max_vm_pu=1.1)
    pp.create_ext_grid(net, 0, 1.0)
    for ends, km, rating in [((0, 1), 6, 0.4), ((0, 2), 6, 0.4), ((1, 2), 1, 0.045)]:
        pp.create_line_from_parameters(net, *ends, km, 0.2, 0.35, 10, rating)
    pp.create_load(net, 1, 2, 0.9)
    pp.create_load(net, 2, 2, 0.9)
    ConstControl(net, "load", "scaling", 1, "works", DFData(pd.DataFrame({"works": [1.0]})))
    for bus, setpoint in [(1, 1.04), (2, 0.96)]:
        battery(net, bus, 2, 2)
        DiscreteShuntController(net, pp.create_shunt(net, bus, -1.2, step=0), setpoint, tol=0.02)
    summary = imported(net, 1)

    forecast = pd.read_csv(AREA / "profiles.csv")
    forecast.iloc[:, 1:] *= RISE
    forecast.to_csv(AREA / "profiles.csv", index=False)
    net.controller.loc[0, "in_service"], net.load.loc[1, "scaling"] = False, RISE
    if CONTROL:
        must("summarize", AREA, "--out", OUT, "--periods", 1, "--threads", 1)
        summary = Summary(OUT)
    loadings = []
    edge = list(corners(summary, 12))
    for series in [
        share * it + (1 - share) * np.mean(edge, 0) for it in edge for share in (1, 0.5)
    ]:
        try:
            apply(net, dispatch(series, 1.0)[0])
        except Stuck:
            if CONTROL:
                raise
            continue  # A refusal is safe.
        net.shunt.step = 0
        pp.control.run_control(net, numba=False)
        flow(net)
        loadings.append(net.res_line.loading_percent.max())
    over = sum(it > 100.05 for it in loadings)
    return not over, (
        f"{over} of the {len(loadings)} sets of outputs that dispatch wrote overload a line once the capacitors "
        f"rest, with the forecast come true: up to {max(loadings, default=0):.1f}%"
    )


main(check)
