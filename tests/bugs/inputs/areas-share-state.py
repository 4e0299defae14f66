"""Two areas' config files lie in one folder, each as the example in docs/area.md, so both have `state = "state"`.

With --held both are on fallback, which needs no proof.
"""

import sys
import time

from harness import CONTROL, TOP, Stuck, main, records, rows, until
from harness.deployed import Deployed


def check():
    c = Deployed()
    for area in c.areas:
        state = f"state-{area}" if CONTROL else "state"
        (TOP / f"{area}.toml").write_text(
            f'folder = "{area}/input"\nstate = "{state}"\n' + c.registry_table(f"{area}/keys")
        )
    c.feed()
    c.meter("a002", 1.5)
    c.start("scheduler-1")
    for area in c.areas:
        c.launch(area, config=TOP / f"{area}.toml")
        until(lambda: c.running[area].poll() is not None or c.has_summary(area), 20)
    if c.running["a002"].poll() is not None:
        return True, "the second area refused to start on a state folder in use"
    for area in c.areas if "--held" in sys.argv else []:
        c.flexgate("admin", "hold", area, "--note", "trial")
    cycle = c.gate()
    reports = {area: c.result(area, cycle) for area in c.areas}
    time.sleep(2)
    wrong = []
    for area, report in reports.items():
        if not report:
            raise Stuck(f"{area} reported nothing")
        told = rows(TOP / (f"state-{area}" if CONTROL else "state") / "outputs/setpoints.csv")
        if report.verification.verdict != records.VERDICT_PASSED:
            wrong.append(
                f"{area} is {records.Verdict.Name(report.verification.verdict)} ({report.verification.detail})"
            )
            if told:
                wrong.append(
                    f"yet its outputs tell it {float(told[0]['p_mw']):.2f} MW, which is another area's setpoint"
                )
        elif not told or abs(float(told[0]["p_mw"]) - c.setpoint(area, cycle)) > 1e-3:
            wrong.append(
                f"{area} passed {c.setpoint(area, cycle):.2f} MW, but its outputs say {told[0]['p_mw'] if told else 'hold'}"
            )
    return not wrong, "; ".join(wrong) or "each area passed, and its outputs are its own"


main(check)
