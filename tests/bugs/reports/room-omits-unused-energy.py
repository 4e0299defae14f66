"""`areas.csv` shows at least half of the room for less import that the areas' sets allow in all periods at once.

With `--control` the areas have no stores.
"""

import csv

import numpy as np
from harness import CONTROL, TOP, Stuck, main, rows
from harness.processes import flexgate
from harness.summaries import Summary
from scipy.optimize import linprog

ROUNDING_MW = 1e-3


def most_mwh(offered, setpoints):
    """With no P above its setpoint, and every Q on plan, as these days schedule it."""
    bounds = np.full((offered.T, offered.w, 2), [-np.inf, np.inf])
    bounds[:, 0, 1] = setpoints + ROUNDING_MW
    bounds[:, 1] = np.add.outer(
        [it["plan"][1] for it in offered.periods], [-ROUNDING_MW, ROUNDING_MW]
    )
    weights = np.tile(np.eye(offered.w)[0], offered.T)
    found = linprog(weights, offered.A, offered.b + 1e-6, bounds=bounds.reshape(-1, 2))
    if found.status:
        raise Stuck(found.message)
    return (setpoints.sum() - found.fun) / 4


def check():
    flexgate("generate", "--areas=2", "--buses=40", "--mix=plain", "--out=fleet")
    (TOP / "fleet/events.csv").write_text("at_s,event,target,value\n0,gate,,ready\n")
    for file in TOP.glob("fleet/areas/*/devices.csv") if CONTROL else []:
        table = rows(file)
        with file.open("w") as out:
            writer = csv.DictWriter(out, table[0])
            writer.writeheader()
            writer.writerows(it for it in table if not it["e_mwh"])
    flexgate("drill", "fleet", "--replicas=1", "--out=run", "--export", patience_s=300)
    shown, allowed, files = 0, 0, list(TOP.glob("run/summaries/*/1.json"))
    for file in files:
        offered = Summary(file.rename(file.with_name("summary.json")).parent)
        own = [
            it for it in rows(TOP / "run/schedules/1/areas.csv") if it["area"] == file.parent.name
        ]
        shown += sum(float(it["room_less_mw"]) for it in own) / 4
        allowed += most_mwh(offered, np.array([float(it["setpoint_mw"]) for it in own]))
    return shown >= allowed / 2 - 24 * len(
        files
    ) * ROUNDING_MW, f"it shows {shown:.1f} MWh of {allowed:.1f}"


main(check)
