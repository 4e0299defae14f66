"""`security.csv` has the true loadings after a trip (docs/scheduler.md, Outputs).

No fault. A line's series capacitor trips, which leaves that line open, and 900 MW on the one beside it.
`--shorter` has a shorter line. `--control` has a third of the load.
"""

import math
import sys

from harness import CONTROL, Stuck, main, rows
from harness.capped import Capped

NAME, LINE_PU = "scheduler-1", 0.4 if "--shorter" in sys.argv else 1
MW = 300 if CONTROL else 900
CASE = f"""mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 380 1 1 1; 2 2 {MW - 1} 0 0 0 1 1 0 380 1 1 1; 3 1 0 0 0 0 1 1 0 380 1 1.2 0.8];
mpc.gen = [1 0 0 900 -900 1 100 1 2000 0; 2 0 0 900 -900 1 100 1 0 0];
mpc.branch = [
1 3 0 {-LINE_PU / 5} 0 0 0 0 0 0 1;
3 2 0 {LINE_PU} 0 1000 0 50 0 0 1;
1 2 0 0.1 0 1000 0 {MW if CONTROL else 1000} 0 0 1];
mpc.gencost = [2 0 0 2 40 0; 2 0 0 2 90 0];
"""
# Of a lossless line with 1 pu at both ends.
TRUE_MVA = 2000 * math.sin(math.asin(MW / 1000) / 2)


def check():
    x = Capped(case=CASE, areas=1, schedulers=1)
    if x.put(NAME, "contingencies.csv", "contingency,element,row\ntrip,branch,1\n", 30)[0] != 200:
        raise Stuck("the list was refused")
    x.outputs(NAME, x.gate())
    listed = rows(x.folder(NAME) / "outputs/security.csv")
    said = {it["branch"]: float(it["loading_mva"]) for it in listed}
    is_true = list(said) == ["3"] and abs(said["3"] - TRUE_MVA) < 1
    return is_true, f"only branch 3 carries power, {TRUE_MVA:.0f} MVA; it lists {said}"


main(check)
