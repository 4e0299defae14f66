"""`check` fails unless the files mean the day that a set was proved for, or one on which it is safe.

A wind plant of 1.6 MW can't be turned down. The summary is of a plant of half that size. Its evidence is given the real
area's stored day, with two flags changed: `covers_drift` off and `is_held_firm` on. `--control` leaves `covers_drift` on.
"""

import numpy as np
from harness import CONTROL, main
from harness import stored_day as stored
from harness.plant import flow
from harness.summaries import Summary

DEVICES = "id,bus,kind,p_mw,q_mvar,p_min_mw\nfactory,2,load,1,0,\nmill,2,wind,{0},0.3,{0}\nengine,2,chp,0.2,0,0.1\n"
ERRORS = "[forecast_error]\nload = 0\nsolar = {}\n"


def check():
    real = stored.area("real", DEVICES.format(1.6), ERRORS.format(0.5))
    summary = stored.summarize(stored.area("easy", DEVICES.format(0.8), ERRORS.format(0)))
    evidence, true = stored.Evidence(summary), stored.Evidence(stored.summarize(real))
    cycle = stored.columns(true.day[1]) | {"is_held_firm": b"\1\1"}
    if not CONTROL:
        del cycle["covers_drift"]
    evidence.day, evidence.files = [true.day[0], stored.part(cycle)], true.files
    evidence.write(summary)

    offered = Summary(summary)
    least, most = (offered.extreme(np.array([way + 0j]))[0] for way in (-1, 1))
    possible = flow(complex(1 - 1.6 - 0.1, 0.3))[0].real
    passed = [said for code, said in stored.checks(real, summary) if code == 0]
    return not passed, (
        f"the set is {least:.3f} to {most:.3f} MW, and on its forecast the area draws at most {possible:.3f} MW; "
        f"{len(passed)} of 2 checks pass it, {sum(stored.CONFIRMED in it for it in passed)} with outer confirmed"
    )


main(check)
