"""`check` says that `error_mva` is confirmed only if it bounds how far `outer` reaches beyond the set.

A summary gets one more facet, which keeps its stores' columns under 0.01. So it withholds its battery, while
`error_mva` still says that next to nothing is left out. `--control` adds that facet with a bound of 1, which cuts nothing.
"""

import numpy as np
from harness import CONTROL, main
from harness import stored_day as stored
from harness.summaries import Summary
from scipy.optimize import linprog

DEVICES = "id,bus,kind,p_mw,q_mvar,e_mwh,soc\nfactory,2,load,0.5,0,,\nstore,2,battery,1,0.3,4,0.5\n"


def withhold(summary):
    [period] = summary["periods"]
    row = [float(it == "energy_use" or it.startswith("pole")) for it in period["columns"]]
    period["facets"].append(row + [1 if CONTROL else 0.01])


def check():
    area = stored.area("area", DEVICES)
    summary = stored.summarize(area)
    [period] = stored.edit(summary, withhold)["periods"]
    outer = np.array(period["outer"])
    reach = -linprog([-1, 0], outer[:, :2], outer[:, 2], bounds=(None, None)).fun
    beyond = reach - Summary(summary).extreme(np.array([1 + 0j]))[0]
    confirmed = sum(
        code == 0 and stored.CONFIRMED in said for code, said in stored.checks(area, summary)
    )
    return not confirmed or beyond <= period["error_mva"] + 1e-3, (
        f"outer reaches {beyond:.3f} MW beyond the set, and error_mva is {period['error_mva']:.3f}; {confirmed} of 2 checks confirm it"
    )


main(check)
