"""Old news that contradicts an administrator's word on a tie disputes it, and doesn't move the section.

The tie has just been added with `t` as its feeder. `u`'s feed starts, and sends the last switch that it has on file:
`u` took the hydro plant 30 days ago. That `t` took it back is in no file, since the tie wasn't enrolled then.
With `--control` the administrator has also run `set-feeder hydro t`, which names the feeder that the tie already has.
"""

import time

from harness import CONTROL, iso, main, records, rows, say, until
from harness.room import loading
from harness.tied import Tied


def check():
    x = Tied()
    x.start_areas("t", "u")
    x.wait_for_summaries()
    if CONTROL:
        x.flexgate("admin", "set-feeder", "hydro", "t")
    text = f"time,tie,feeder\n{iso(round(x.now()) - 30 * 86400)},hydro,u\n"
    say("ties@1.csv:", *x.put("u", "ties@1.csv", text, 20))
    time.sleep(3)
    tie = lambda: x.view("u").ties["hydro"]
    if not until(lambda: x.has_summary("u"), 15):
        return True, f"u holds, and the tie is disputed: {tie().disputed}"
    cycle = x.gate()
    result = x.expect("u's result", lambda: x.results("u").get(cycle))
    now = x.expect("u's outputs", lambda: rows(x.state("u") / "outputs/now.csv"))[0]
    load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=False)
    return load < 1.02, (
        f"t feeds the plant, and the registry has {tie().feeder} (disputed: {tie().disputed})."
        f" u reports {records.Verdict.Name(result.verdict)}, with its line at {load:.0%};"
        f" /health {x.health('t')[0]} at t and {x.health('u')[0]} at u"
    )


main(check)
