"""A hurried schedule passes a ramp by hundreds of MW, only to be secure sooner.

A plant with a ramp of 20 MW is metered at 750 MW, behind a double circuit of six sections that is secure up to about 400.
It must come down over four hours. In cycle 2 the scheduler is paused for half of its deadline. The control has no pause.
With --unlisted it is paused, but has no contingencies.
"""

import signal
import sys
import time

from harness import CONTROL, Stuck, main, say
from harness.secure_exchange import Exchange, case_text, series

DEADLINE_S, STATIONS, BUSES = 60, 7, 150
line = lambda a, b, mva: [a, b, 0.0005, 0.005, 0, mva, 0, 0, 0, 0, 1]
load = lambda n: 800 if n == STATIONS else 0.1
CASE = {
    "baseMVA": 100,
    "bus": [
        [n, 3 if n == 1 else 1, load(n), load(n) / 5, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95]
        for n in range(1, BUSES + 1)
    ],
    "gen": [
        [1, 0, 0, 400, -400, 1, 100, 1, 900, 0],
        [STATIONS, 0, 0, 400, -400, 1, 100, 1, 900, 0],
    ],
    "gencost": [[2, 0, 0, 3, 0.001, 20, 0], [2, 0, 0, 3, 0.001, 60, 0]],
    "branch": [line(n, n + 1, 400) for n in range(1, STATIONS)] * 2
    + [line(n % STATIONS + 1, n, 50) for n in range(STATIONS + 1, BUSES + 1)],
}


def check():
    x = Exchange(threads=1, clock=f"[clock]\npublish_within_s = {DEADLINE_S}\n")
    x.begin({
        "transmission.m": case_text(CASE),
        "units.csv": "generator,ramp_mw\n1,20\n",
        "meter.csv": f"time,generator,p_mw\n{x.at(-0.5)},1,750\n",
        "contingencies.csv": "contingency,element,row\n" + ("" if "--unlisted" in sys.argv else "*,branch,*\n"),
    })  # fmt: skip
    began = time.time()
    before = series(x.schedule(), "generators", "p_mw")[:3, 0]
    say(f"cycle 1 took {time.time() - began:.1f} s, and gives", before.round(1))
    cycle = x.close()
    if not CONTROL:
        time.sleep(0.1)
        x.send("scheduler", signal.SIGSTOP)
        time.sleep(DEADLINE_S / 2 + 0.5)
        x.send("scheduler", signal.SIGCONT)
    if not (files := x.outputs("scheduler", cycle, DEADLINE_S)):
        raise Stuck("cycle 2 has no schedule")
    after = series(files, "generators", "p_mw")[:3, 0]
    say("cycle 2 gives", after.round(1), files["alarms"])
    return abs(after[0] - before[0]) < 20.1, (
        f"a plant with a ramp of 20 MW goes from {before[0]:.0f} to {after[0]:.0f} MW in the first period. "
        f"The schedule is {files['ending']}: {files['security']['statement']}"
    )


main(check)
