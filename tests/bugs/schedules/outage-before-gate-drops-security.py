"""A solve hurries only after a quarter of the time to its deadline, which runs from the gate (docs/scheduler.md).

Two replicas of three are down from before the gate is due. Once they are back it closes, so both schedulers have
the whole time to publish, and a solve takes about 2 s. In `--control` the gate closes as late, since the schedulers
are paused for that time instead, and begin no solve ahead.
"""

import signal
import time

from harness import CONTROL, Stuck, main, say, unix, until
from harness.capped import Capped, lattice

NAME, CYCLE_S, DEADLINE_S, LATE_S = "scheduler-1", 22, 40, 30


def check():
    clock = f"[clock]\ncycle_s = {CYCLE_S}\npublish_within_s = {DEADLINE_S}\n"
    x = Capped(periods=96, case=lattice(10, 150)[0], clock=clock, threads=1)
    if x.put(NAME, "contingencies.csv", "contingency,element,row\n*,branch,*\n", 30)[0] != 200:
        raise Stuck("the list was refused")
    x.try_gate(30)
    x.submit(x.hands[0])
    back = unix(x.cycle().opened_at) + CYCLE_S + LATE_S
    time.sleep(1)
    if CONTROL:
        [x.send(it, signal.SIGSTOP) for it in x.schedulers]
        time.sleep(back - time.time())
        [x.send(it, signal.SIGCONT) for it in x.schedulers]
    else:
        x.stop(1, 2)
        time.sleep(back - time.time())
        x.start(1, 2)
    ended, files = until(lambda: x.ended(2), 60), x.outputs(NAME, 2)
    took = unix(ended.at) - unix(ended.cycle.closed_at)
    say("its alarms:", files["alarms"])
    return not files["security"]["unsecured"], (
        f"{took:.1f} s of {DEADLINE_S} after the gate came a schedule that is {files['ending']},"
        f" costs {files['costs']['cost']:.0f}, and has {len(files['security']['unsecured'])} trips unsecured"
    )


main(check)
