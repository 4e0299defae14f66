"""`validate`, `summarize` and `dispatch` silently pass over `switching.csv` and `outages.csv` in the folder that they are given.

A running area reads both from that same folder. In the control, neither is there.
"""

import json

from harness import CONTROL, TOP, main, rows
from harness.processes import flexgate


def check():
    flexgate("generate", "--areas=1", "--buses=40", "--out=fleet")
    area = TOP / "fleet/areas/a001"
    out = (
        []
        if CONTROL
        else [it["id"] for it in rows(area / "devices.csv") if it["kind"] in ("battery", "solar")]
    )
    is_passed = False
    if not CONTROL:
        (area / "switching.csv").write_text("branch,closed\n999,0\n")
        is_passed = flexgate("validate", area, check=False).returncode == 0
        (area / "switching.csv").unlink()
        (area / "outages.csv").write_text("\n".join(["id", *out, ""]))
    told = []
    if flexgate("summarize", area, "--out=summary", check=CONTROL).returncode == 0:
        periods = json.loads((TOP / "summary/summary.json").read_text())["periods"]
        plan = lambda it: it["plan"].values() if isinstance(it["plan"], dict) else it["plan"]
        lines = ("{},{},{}\n".format(it["start"], *plan(it)) for it in periods)
        (TOP / "plan.csv").write_text("time,p_mw,q_mvar\n" + "".join(lines))
        flexgate("dispatch", area, "--summary=summary", "--setpoints=plan.csv", "--out=outputs.csv")
        told = [
            it
            for it in rows(TOP / "outputs.csv")
            if it["id"] in out and it["time"] == periods[0]["start"]
        ]
    return not is_passed and not told, (
        f"validate passed a switching.csv that names no branch: {is_passed}. dispatch gave {len(told)} devices that are out of service "
        f"{sum(abs(float(it['p_mw'])) for it in told):.2f} MW in the first period"
    )


main(check)
