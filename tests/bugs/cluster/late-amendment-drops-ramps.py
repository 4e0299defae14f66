"""A generator changes by at most `ramp_mw` between periods, and ramps start from the last schedule.

The scheduler is paused for 5/6 of the time to the deadline, in which one area withdraws. A solve takes milliseconds.
Then the forecast rises by 15%. With --control the pause is short.
"""

import signal
import time

from harness import CONTROL, PERIOD_S, calls, iso, main, say, unix
from harness.grids import tree
from harness.hand import Hand
from harness.linked import Linked

RAMP_MW, DEADLINE_S, NAME = 100, 24, "scheduler-1"


def check():
    x = Linked(hands=1, clock=f"[clock]\ncycle_s = 600\npublish_within_s = {DEADLINE_S}")
    times = [iso(unix(x.cycle().start) + PERIOD_S * n) for n in range(20)]
    forecast = lambda load: "time,load\n" + "".join(f"{it},{load}\n" for it in times)
    version = lambda: x.ask("ReadInputs", calls.ReadInputsRequest()).version
    x.deliver(NAME, "transmission.m", tree(9))
    x.deliver(NAME, "interfaces.csv", "area,bus\nh00,2\n")
    x.deliver(NAME, "profiles.csv", forecast(1))
    units = f"generator,limit_profile,floor_profile,ramp_mw,response\n1,,,{RAMP_MW},\n"
    x.deliver(NAME, "units.csv", units)
    config = x.folder(NAME) / "config.toml"
    config.write_text('outputs = "outputs"\n' + config.read_text())
    x.start(NAME)
    hand, first = Hand(x, "h00").start(), x.expect("the inputs", version)
    hand.client.call("Submit", hand.submission())
    # The slow link only makes sure that the pause falls between its seeing the gate and publishing.
    x.delayed(NAME, 0.3)
    cycle = x.close()
    hand.client.call("Withdraw", calls.WithdrawRequest(stamp=hand.stamp(), cause="new forecast"))
    time.sleep(1.2)
    x.send(NAME, signal.SIGSTOP)
    x.links.heal()
    time.sleep(2 if CONTROL else DEADLINE_S * 5 / 6 - 0.5)
    x.send(NAME, signal.SIGCONT)
    before = x.outputs(NAME, cycle)["generators"][0]["p_mw"][0]
    x.deliver(NAME, "profiles.csv", forecast(1.15))
    x.expect("the forecast", lambda: version() > first)
    files = x.outputs(NAME, x.gate())
    step = files["generators"][0]["p_mw"][0] - before
    say("the scheduler's alarms:", list(x.ping(1).scheduler_alarms))
    return abs(step) < RAMP_MW + 0.01, (
        f"generator 1 moves {step:.1f} MW into the next cycle, with a ramp of {RAMP_MW}."
        f" That schedule is {files['ending']}, with the alarms {files['alarms']}"
    )


main(check)
