"""A move takes the proofs from before a restore to `.left`, where they are deleted.

docs/operations.md has operators "move away" each area's `archive` at a restore. This one renames it in the area's folder,
as the manual does with a replica's `state`. The restored registry still has cycle 1, whose proof is only there.
Both copies are later moved, and a week passes, for which the names in `.left` are dated back. The control moves nothing.
"""

import shutil
import signal

from harness import CONTROL, TOP, main, until
from harness.pool import Pool

AREA = "a001"


def check():
    x = Pool(4, 1, buses="30", generate=["--mix=plain"])
    x.start(*x.machines)
    x.settle()
    x.cycle_passes()
    proofs = lambda: sorted(str(it.relative_to(TOP)) for it in TOP.glob("m?/**/cycle-1.proof"))
    x.expect("both archives", lambda: len(proofs()) == 2)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    x.stop_all(how=signal.SIGTERM)
    for n in x.members:
        x.state(n).rename(x.folder(n) / "lost")
        x.flexgate("admin", "restore", "backup", x.state(n))
    for folder in TOP.glob(f"m?/{AREA}"):
        for name in "state", "archive":
            (folder / name).rename(folder / f"{name}.old")
        (folder / "state").mkdir()
        shutil.copy(folder / "state.old/homes", folder / "state")
    x.start(*x.members, "scheduler", *x.machines)
    x.expect("the area", lambda: x.state_of()["areas"].get(AREA, {}).get("active"))
    x.read_all()
    x.settle()
    if not CONTROL:
        others = [it for it in x.machines if it not in x.state_of()["areas"][AREA]["copies"]]
        x.pool("m1", "move", AREA, others[0], "--standby", others[1])
        x.settle()
    for folder in TOP.glob(f"m?/.left/{AREA}.*"):
        folder.rename(folder.with_suffix(f".{int(folder.suffix[1:]) - 8 * 86_400_000}"))
    until(lambda: not list(TOP.glob("m?/.left/*")), 20)
    is_named = x.admin.setpoints(AREA, 1).basis.HasField("summary")
    return bool(proofs()), f"cycle 1 names a summary: {is_named}, and its proof is in {proofs()}"


main(check)
