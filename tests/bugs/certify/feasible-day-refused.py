"""Two small areas with limits on the exchange, no band and no forecast error. The file beside this holds each with a lawful day of outputs.

Those keep the limits on the exchange by 0.1 MVA, every rating by 7% and every voltage by 0.006 pu, so each area must get a summary.
The control widens the limits on the exchange by 0.4 MVA, and the ratings by a fifth.
"""

import json
from pathlib import Path

import numpy as np
from harness import CONTROL, TOP, Stuck, main
from harness.model import Model
from harness.summaries import summarize


def check():
    refused = []
    for name, case in json.loads(Path(__file__).with_suffix(".json").read_text()).items():
        s, outputs = case["area"], np.array(case["outputs"]) @ [1, 1j]
        model = Model(s)
        excess, made = model.excess(model.fixed + outputs @ model.C, model.band[0])
        if model.judge(made, outputs, model.band[0], 0) or excess.max() > -0.005:
            raise Stuck("the stored outputs are not lawful")
        if CONTROL:
            s["settings"] = {
                key: [least - 0.4, most + 0.4] for key, (least, most) in s["settings"].items()
            }
            s["branches"] = [[*it[:5], 1.2 * it[5], *it[6:]] for it in s["branches"]]
        code, text = summarize(s, TOP / name)
        print(name, text)
        refused += [name] * (code != 0)
    return not refused, f"{len(refused)} of 2 feasible areas got no summary"


main(check)
