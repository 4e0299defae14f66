"""A copy that was displaced during a cycle, and later runs the area again, says no proof is lost that it has.

In the control it is not displaced.
"""

from harness import CONTROL, TOP, main, rows, until
from harness.pool import Pool
from harness.pooled import homes, put

AREA = "a001"


def check():
    x = Pool(2, 1, buses="30", generate=["--mix=plain"])
    x.start(*x.machines)
    x.settle()
    first, second, _ = homes(x, AREA)
    if not CONTROL:
        x.stop(first)
        x.expect("a takeover", lambda: homes(x, AREA)[0] == second)
    broken = rows(x.fleet / "areas" / AREA / "devices.csv")[0]["id"]
    put(x, second, AREA, "outages@1.csv", f"id\n{broken}\n")
    name = f"cycle-{x.cycle_passes()}.proof"
    if not CONTROL:
        x.start(first)
    x.expect("both archives", lambda: len(list(TOP.glob(f"m?/{AREA}/archive/{name}"))) == 2)
    x.settle()
    x.pool(first, "move", AREA, first)
    says_lost = until(lambda: "a proof was lost" in (TOP / f"{first}.log").read_text(), 5)
    return (
        not says_lost,
        f"both archives have {name}, and it says that it is lost: {bool(says_lost)}",
    )


main(check)
