"""A row of `ties.csv` says which area has fed a tie since its time. No outputs count on that any earlier.

During period 0, `t` delivers a row which gives the hydro plant to `u` from 25 minutes on, as its switching plan has it.
With `--control` no row is delivered ahead of its time.
"""

import time

from harness import CONTROL, iso, main, say, unix, until
from harness.formats import rows_if_any
from harness.room import loading
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the results", lambda: all(x.results(it).get(cycle) for it in x.areas))
    x.jump_to(x.first + 30)

    def load():
        told = [
            it
            for name in ("running.csv", "now.csv")
            for it in rows_if_any(x.state("u") / "outputs" / name)
            if unix(it["time"]) == x.first
        ]
        given = (complex(float(it["p_mw"]), float(it["q_mvar"])) for it in told)
        return max((loading(it, has_hydro=False) for it in given), default=0)

    say(f"u's line is at {x.expect('outputs', load):.0%}")
    if not CONTROL:
        answer = x.put("t", "ties@1.csv", f"time,tie,feeder\n{iso(x.now() + 1500)},hydro,u\n", 20)
        say("ties@1.csv:", *answer)
    if not until(lambda: load() > 1.02, 15):
        return True, f"u's line is at {load():.0%}"
    time.sleep(5)
    tie = x.view("u").ties["hydro"]
    return load() <= 1.02, (
        f"25 minutes before the row's time, the feeder is {tie.feeder} (disputed: {tie.disputed}),"
        f" and u's running rows load its line to {load():.0%};"
        f" /health {x.health('t')[0]} at t and {x.health('u')[0]} at u"
    )


main(check)
