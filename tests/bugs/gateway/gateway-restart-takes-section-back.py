"""Only a tie's point that turns on reports its area as the feeder. One that has stayed on undoes no later switch.

A load of 1 MW goes from `t` to `u`, make before break: `u` closes and reports that in `ties.csv`, and then `t` opens.
Between the two, `t`'s gateway is restarted. With `--control` it isn't.
"""

import signal
import time

from harness import CONTROL, main, records, rows, say, until
from harness.plant import flow
from harness.room import DEVICES, Gateway
from harness.tied import Tied


def check():
    devices = DEVICES.replace("load,2.5", "load,1.5").replace(
        "load,-1,0,,,flat,true", "load,1,0,,,flat,"
    )
    x = Tied(devices=devices)
    source = x.source()
    Gateway(x, "gateway", "t", "t", source, {10: ("tie", "hydro", True)})
    x.start("t")
    x.start_areas("u")
    x.wait_for_summaries()
    x.expect("the point", lambda: x.status("t")["points"].get("tie") == {"hydro": True})

    tie = lambda: x.view("u").ties["hydro"]
    time.sleep(2)
    x.take_hydro("u")
    time.sleep(2)
    if not CONTROL:
        x.stop("gateway", how=signal.SIGTERM)
        x.start("gateway")
    until(lambda: tie().feeder == "t", 15)
    source.set(10, False)
    x.expect("the opening", lambda: x.status("t")["points"].get("tie") == {"hydro": False})
    time.sleep(3)

    if not until(lambda: x.has_summary("u"), 15):
        return True, "u holds"
    cycle = x.gate()
    result = x.expect("u's result", lambda: x.results("u").get(cycle))
    now = x.expect("u's outputs", lambda: rows(x.state("u") / "outputs/now.csv"))[0]
    load = flow(2.5 - complex(float(now["p_mw"]), float(now["q_mvar"])))[1]
    say("t:", x.status("t")["uncertified"])
    return load < 1.02, (
        f"u feeds the load, and the registry has {tie().feeder} (disputed: {tie().disputed})."
        f" u reports {records.Verdict.Name(result.verdict)}, with its line at {load:.0%},"
        f" and /health {x.health('u')}"
    )


main(check)
