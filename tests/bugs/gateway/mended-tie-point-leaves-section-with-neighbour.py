"""A tie's point that comes on reports its area as the feeder, so the neighbour stops counting on the section.

`t` has a point for the tie, and `u` reports by `ties.csv`. While `t`'s bay is worked on, its point is flagged invalid,
and `u` takes the hydro plant. Then `t` takes it back, and its source sends a valid "on" with a new time tag.
With `--control` the source shows a valid "off" during the work.
"""

import time

from harness import CONTROL, main, records, rows, say, until
from harness.iec104 import INVALID
from harness.room import Gateway, loading
from harness.tied import Tied


def check():
    x = Tied()
    source = x.source()
    gateway = Gateway(
        x, "gateway", "t", "t", source, {10: ("tie", "hydro", True)}, "interrogate_every_s = 5"
    )
    x.start("t")
    x.start_areas("u")
    x.wait_for_summaries()
    x.expect("the point", lambda: x.status("t")["points"].get("tie") == {"hydro": True})

    source.set(10, False, 0 if CONTROL else INVALID)
    time.sleep(3)
    x.take_hydro("u")
    time.sleep(3)
    source.set(10, True)
    x.expect("a valid point", lambda: gateway.shown("bad_input") == 0)

    tie = lambda: x.view("u").ties["hydro"]
    if until(lambda: tie().feeder == "t" or tie().disputed, 30):
        return True, f"the registry has {tie().feeder}, disputed: {tie().disputed}"
    say("t:", x.status("t")["uncertified"])
    if not until(lambda: x.has_summary("u"), 15):
        return True, "u holds"
    cycle = x.gate()
    result = x.expect("u's result", lambda: x.results("u").get(cycle))
    now = x.expect("u's outputs", lambda: rows(x.state("u") / "outputs/now.csv"))[0]
    load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=False)
    return load < 1.02, (
        f"30 s after t's point came on, the registry has {tie().feeder} as the feeder."
        f" u reports {records.Verdict.Name(result.verdict)}, with its line at {load:.0%},"
        f" and /health {x.health('u')}"
    )


main(check)
