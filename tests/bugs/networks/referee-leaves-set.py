"""The series that `referee safety` draws must lie in the set, to the tolerance that it asks of its solver.

Far enough outside, it gives no verdict. The control has one period.
"""

import sys
from itertools import islice

from harness import CONTROL, TOP, main
from harness.summaries import generated, must

sys.path.insert(0, "tools/referee")
from flexreferee.network import Failure
from flexreferee.polytope import FEASIBILITY
from flexreferee.series import Sampler
from flexreferee.summary import read_summary


def check():
    area = generated(TOP, "--areas", 1, "--seed", 1, "--mix", "mixed-stores", "--buses", "30-40")
    must("summarize", area, "--out", TOP / "summary", "--periods", 1 if CONTROL else 96)
    summary, worst = read_summary(TOP / "summary/summary.json"), 0
    for seed in range(2):
        try:
            for _, x in islice(Sampler(summary, seed)._inside(), 32):
                worst = max(worst, (summary.rows @ x - summary.limits).max())
        except Failure as failure:
            return False, str(failure)
    return worst <= FEASIBILITY, f"its series leave the set by {worst:.1e}"


main(check)
