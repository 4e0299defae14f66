"""reactive.csv lets a generator give its Qmax at full output, though its capability curve allows far less there.

A town's plant may give 200 Mvar when idle, and 30 at its full 100 MW, where it runs. One of two circuits trips.
The control states the same 30 Mvar as a plain Qmax.
"""

from harness import CONTROL, Stuck, main, say, until
from harness.aftermath import Grid
from harness.secure_exchange import Exchange, case_text, state

town = (
    [2, 0, 0, 30, -30, 1, 100, 1, 100, 0] + [0] * 6
    if CONTROL
    else [2, 0, 0, 200, -100, 1, 100, 1, 100, 0, 0, 100, -100, 200, -30, 30]
)
CASE = {
    "baseMVA": 100,
    "bus": [
        [1, 3, 0, 0, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.95],
        [2, 2, 300, 100, 0, 0, 1, 1, 0, 220, 1, 1.05, 0.9],
    ],
    "gen": [[1, 0, 0, 400, -400, 1, 100, 1, 600, 0] + [0] * 6, town],
    "gencost": [[2, 0, 0, 2, 40, 0], [2, 0, 0, 2, 10, 0]],
    "branch": [[1, 2, 0.018, 0.18, 0.02, 250, 0, 250, 0, 0, 1]] * 2,
}


def check():
    x = Exchange()
    x.begin({"transmission.m": case_text(CASE), "units.csv": "generator,response\n1,1\n",
             "contingencies.csv": "contingency,element,row\n*,branch,*\n"})  # fmt: skip
    files = x.schedule()
    v, output = (it[0] for it in state(files))
    if not until(lambda: (x.out / "reactive.csv").exists(), 30):
        raise Stuck("no reactive.csv")
    listed = {it["kind"] for it in x.table("reactive.csv")}
    # The plant holds no voltage, and adds what its curve has left.
    most, grid = 30 if CONTROL else 200 - 1.7 * output[1].real, Grid(CASE)
    grid.gen[1, 3:5] = most
    after = grid.after(
        v, output, [0], response=grid.gen[:, 0] == 1, added=[0, 1j * (most - output[1].imag)]
    )
    share, pu = (after[1] / grid.rate_c).max(), abs(after[0][1])
    true = {
        kind for kind, is_so in (("overload", share > 1.005), ("low_voltage", pu < 0.895)) if is_so
    }
    say(files["security"]["statement"], "Outputs:", output.round(1))
    return true <= listed, (
        f"with the plant at the {most:.0f} Mvar that it can give, the other circuit is at {share:.1%} and the town at "
        f"{pu:.2f} pu. reactive.csv has {sorted(listed) or 'no rows'}"
    )


main(check)
