"""Documents may come in any order with the same result, and a fallback is the area's present exchange.

`u` feeds the hydro plant for a minute, and both meters are read in that time. `t` reports both switches, but
`ties@2.csv` overtakes `ties@1.csv`. With `--control` they come in order.

With `--redated`, `ties@1.csv` dates one switch to `u` too early, before the readings, and `ties@2.csv` corrects that.
Those come in order, and with `--control` the correction comes first.
"""

import sys
import time

from harness import CONTROL, iso, main, say
from harness.formats import meter_text
from harness.tied import Tied

REDATED = "--redated" in sys.argv
# An area's exchange, by whether it feeds the plant.
EXCHANGE_MW = {True: 0.9, False: 1.9}


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    began = round(x.now())
    x.jump_to(began + 120)
    time.sleep(3)
    read_with, feeder = ("t", "u") if REDATED else ("u", "t")
    for area in x.areas:
        text = meter_text(iso(began + 60), EXCHANGE_MW[area == read_with], 0)
        say(f"{area}'s meter:", *x.put(area, "meter@100.csv", text, 20))
    fallbacks = lambda: {it: round(x.view(it).status.fallback.p_mw, 3) for it in x.areas}
    x.expect("the readings", lambda: fallbacks()[read_with] == EXCHANGE_MW[True])

    rows = {1: f"{iso(began + 30)},hydro,u", 2: f"{iso(began + 90)},hydro,{feeder}"}
    for n in (1, 2) if CONTROL != REDATED else (2, 1):
        say(f"ties@{n}.csv:", *x.put("t", f"ties@{n}.csv", f"time,tie,feeder\n{rows[n]}\n", 20))
        time.sleep(3)
    x.wait_for_summaries()

    for area in x.areas:
        x.flexgate("admin", "hold", area, "--note", "to see its fallback")
    cycle = x.gate()
    got = {it: round(x.admin.setpoints(it, cycle).periods[0].p_mw, 3) for it in x.areas}
    true = {it: EXCHANGE_MW[it == feeder] for it in x.areas}
    tie = x.view("u").ties["hydro"]
    return all(abs(got[it] - true[it]) < 0.05 for it in x.areas), (
        f"{tie.feeder} feeds the plant (disputed: {tie.disputed}), so the exchanges are {true}."
        f" The schedule's fallbacks are {got}"
    )


main(check)
