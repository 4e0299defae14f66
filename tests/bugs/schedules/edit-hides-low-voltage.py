"""docs/scheduler.md: an edited schedule's "flows, voltages, their violations" are those of the grid once the generators have
taken up the imbalance, and "a generator holds its bus's voltage only as far as its limits on Q allow".

Nine areas share a bus with a small plant of 5 Mvar. They give Q to hold the voltage up, and then withdraw in five waves,
so the fifth solve is edited. On their fallbacks the bus is far under its limit, yet buses.csv has it where it was solved.
With --control they all withdraw during the first solve, so the second has the true voltage.
"""

import numpy as np
from harness import CONTROL, Stuck, main, say
from harness.extremes import NAME, Extremes, box, period
from harness.overtaking import overtake

Z, MOST_MVAR, LEAST_PU = complex(0.04, 0.25), 5, 0.95
CASE = f"""function mpc = transmission
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 110 1 1.02 0.95; 2 1 30 10 0 0 1 1 0 110 1 1.06 {LEAST_PU}];
mpc.gen = [1 0 0 200 -200 1.02 100 1 400 0; 2 0 0 {MOST_MVAR} -{MOST_MVAR} 1.0 100 1 2 0];
mpc.branch = [1 2 {Z.real} {Z.imag} 0 200 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 3 0.01 20 0; 2 0 0 3 0 10 0];
"""


def check():
    x = Extremes(case=CASE, deadline_s=120, threads=1, periods=4)
    x.stop(NAME)
    x.point(NAME, x.delayed(NAME, 0.3))
    x.start(NAME)
    hands = list(x.hands.values())
    submit = lambda: [x.submit(it, period(box(9, 11, -8, 1))) for it in x.hands]
    waves = [hands] if CONTROL else [[it] for it in hands[:4]] + [hands[4:]]
    cycle, ended = overtake(x, NAME, waves, submit)
    if not x.outputs(NAME, cycle):
        raise Stuck("the scheduler wrote no files")
    first = lambda name: [
        it for it in x.table(name) if it["time"] == x.table("buses.csv")[0]["time"]
    ]
    source, shown = (float(it["voltage_pu"]) for it in first("buses.csv"))
    parts = [x.admin.setpoints(it, cycle).periods[0] for it in x.hands]
    # The most that the small plant can give.
    drawn = (
        complex(30, 10) * 0.8
        + sum(complex(it.p_mw, it.q_mvar) for it in parts)
        - complex(2, MOST_MVAR)
    )
    true = 1 + 0j
    for _ in range(500):
        true = 1.02 - Z * np.conj(drawn / 100 / true)
    named = [
        it["kind"] + " " + it["excess"] for it in first("violations.csv") if it["element"] != "area"
    ]
    say("alarms:", list(ended.schedule.alarms))
    return abs(true) > LEAST_PU or any("low_voltage" in it or "unserved_q" in it for it in named), (
        f"bus 2 can't be over {abs(true):.3f} pu, and its limit is {LEAST_PU}. buses.csv has {shown:.3f}, and the grid's violations are {named}"
    )


main(check)
