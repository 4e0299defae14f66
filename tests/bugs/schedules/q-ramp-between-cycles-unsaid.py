"""A schedule doesn't keep `ramp_q`, "but raises an alarm if it passes it".

A plant may change its Q by 15 Mvar a period. After cycle 1, a new forecast raises the load from cycle 2's first
period on. Only first periods are followed, so that step is the one that the plant really has to make.
With `--control` the load rises one period later, inside cycle 2.
"""

from harness.played import Played, bus, grid, line, plant
from harness.script import CONTROL, Stuck, main
from harness.secure_exchange import case_text, series

RAMPED = plant(1, 400) + [0] * 9 + [1, 0]
CASE = grid([bus(1, kind=3), bus(2, 200, 120)], [RAMPED], [line(1, 2, 0.02, 400)], [20])


def check():
    x = Played()
    x.begin({"transmission.m": case_text(CASE), "profiles.csv": x.profiles(load=[0.5] * 8)})
    before = series(x.schedule(), "generators", "q_mvar")[0, 0]
    x.give("profiles.csv", x.profiles(load=([0.5] * (1 + CONTROL) + [1] * 7)[:8]))
    files = x.schedule()
    q = [before, *series(files, "generators", "q_mvar")[:, 0]]
    step = max(abs(b - a) for a, b in zip(q, q[1:]))
    if step < 20:
        raise Stuck(f"Q was {q}")
    return (
        any("ramp_q" in it for it in files["alarms"]),
        f"Q changes by {step:.0f} Mvar in one period, where 15 are allowed; alarms: {files['alarms']}",
    )


main(check)
