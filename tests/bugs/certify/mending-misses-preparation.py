"""After a change of forecast, `dispatch` finds outputs that exist.

A load behind a line of 2 MVA rises to 2.9 MW in the second period. The battery beside it is empty, but another could
charge it with 0.95 MW in the first, at the same exchange. With `--control` it starts half full.
"""

import json

from harness import CONTROL, TOP, main
from harness import stored_day as stored
from harness.summaries import must, run

DEVICES = f"""id,bus,kind,p_mw,q_mvar,e_mwh,soc,efficiency,profile
works,2,load,1,0,,,,works
near,2,battery,1,0.3,1,{0.5 if CONTROL else 0},1,
far,1,battery,2,0.3,10,0.5,1,
"""
TIMES = ["2027-06-01T12:00:00Z", "2027-06-01T12:15:00Z"]


def check():
    area, summary, series = stored.area("area", DEVICES), TOP / "summary", TOP / "series.csv"
    forecast = f"time,works\n{TIMES[0]},1\n{TIMES[1]},"
    (area / "profiles.csv").write_text(forecast + "1\n")
    must("summarize", area, "--out", summary, "--periods", 2)
    plans = [it["plan"] for it in json.loads((summary / "summary.json").read_text())["periods"]]
    rows = [f"{time},{p},{q}\n" for time, (p, q) in zip(TIMES, plans)]
    series.write_text("time,p_mw,q_mvar\n" + "".join(rows))
    (area / "profiles.csv").write_text(forecast + "2.9\n")
    code, said = run(
        "dispatch", area, "--summary", summary, "--setpoints", series, "--out", TOP / "out.csv"
    )
    return code == 0, f"dispatch exits {code}: {said}"


main(check)
