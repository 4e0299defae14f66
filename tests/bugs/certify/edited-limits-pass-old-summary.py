"""`check` fails if the files no longer mean a day on which the set is safe. Only unedited files get a mere warning.

$OLD_FLEXGATE (0.3.0) summarizes a weak feeder. `area.toml` then gains a `voltage_margin_pu` of 0.05, a key that 0.3.0
refuses. With `--control` this release makes the summary.
"""

import os

import numpy as np
from harness import CONTROL, FLEXGATE, Stuck, cases, main
from harness import stored_day as stored
from harness.summaries import Summary, run

IMPEDANCE = 0.08 + 0.04j
NETWORK = cases.ONE_LINE.replace("0.001 0.002", f"{IMPEDANCE.real} {IMPEDANCE.imag}")
DEVICES = "id,bus,kind,p_mw,q_mvar\nfactory,2,load,0.2,0\nroof,2,solar,1.8,0.1\n"


def check():
    if "OLD_FLEXGATE" not in os.environ:
        raise Stuck("set OLD_FLEXGATE to the program of 0.3.0")
    area, old = stored.area("area", DEVICES, network=NETWORK), os.environ["OLD_FLEXGATE"]
    summary = stored.summarize(area, program=FLEXGATE if CONTROL else old)
    (area / "area.toml").write_text(stored.SETTINGS + "voltage_margin_pu = 0.05\n")
    print("0.3.0 says of these files:", run("validate", area, program=old)[1])
    offered = Summary(summary)
    [exchange] = offered.series(offered.extreme(np.array([-1 + 0j])))
    voltage = abs(1.01 - IMPEDANCE * exchange.conjugate() / 1.01)
    passed = sum(code == 0 for code, _ in stored.checks(area, summary))
    return (
        not passed or voltage <= 1.05,
        f"the set's greatest export gives {voltage:.3f} pu, against 1.05; {passed} of 2 checks exit 0",
    )


main(check)
