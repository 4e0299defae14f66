"""A drill of a generated fleet, with no fault, ends with "an area's outputs were wrong".

Its plants have Q(P) curves, and new weather comes after the schedule. In the control, those curves are taken out.
"""

import csv
import json

from harness import CONTROL, TOP, Stuck, main, rows
from harness.processes import flexgate


def check():
    flexgate(
        "generate",
        "--areas=4",
        "--buses=40-80",
        "--seed=3001",
        "--responding",
        "--drill=bad-input",
        "--out=fleet",
    )
    events = rows(TOP / "fleet/events.csv")
    weather = lambda at, n: [
        f"{at},weather,{it['target']},{it['value']}"
        for it in events
        if it["value"].endswith(f"-{n}.csv")
    ]
    lines = [
        "at_s,event,target,value",
        *weather(0, 1),
        "0.1,gate,,ready",
        "0.2,wait,,results",
        *weather(0.5, 2),
        "8,wait,,healed",
        "",
    ]
    (TOP / "fleet/events.csv").write_text("\n".join(lines))
    for file in TOP.glob("fleet/areas/*/devices.csv") if CONTROL else []:
        table = rows(file)
        with file.open("w") as out:
            writer = csv.DictWriter(out, table[0])
            writer.writeheader()
            writer.writerows(it | {"q_of_p": ""} for it in table)
    done = flexgate(
        "drill", "fleet", "--replicas=3", "--out=run", "--patience=60", check=False, patience_s=300
    )
    wrong = json.loads((TOP / "run/report.json").read_text())["wrong_outputs"]
    if done.returncode and not wrong:
        raise Stuck(done.stderr[-300:])
    return (
        not wrong,
        f"the drill exits with {done.returncode}, and its wrong_outputs are {sorted(set(wrong))}",
    )


main(check)
