"""In a pool of two, `pool drain` lets a machine go that has the only copy of a stopped area.

An operator has stopped a002 for some works. It moves from one machine to a new one by docs/pool.md: add m2, drain m1,
stop it, and take it out of `pool.toml`. Either the drain says what stands in the way, as `drain --empty` does,
or the area can be started afterwards. In the control the area isn't stopped.
"""

from harness import CONTROL, TOP, main, until
from harness.pool import Pool

AREA = "a002"


def check():
    x = Pool(1, 2, buses="30", spares=1, generate=["--mix=plain"])
    areas = lambda machine: x.state_of(machine)["areas"]
    x.start("m1")
    x.cycle_passes()
    x.expect("its archive", (TOP / "m1" / AREA / "archive/cycle-1.proof").exists)
    if not CONTROL:
        x.pool("m1", "stop", AREA)
    x.list_machines("m1", "m2")
    x.start("m2")
    x.expect("a standby", lambda: areas("m2").get("a001", {}).get("has_standby"))
    done = x.pool("m2", "--patience=45", "drain", "m1", check=False)
    if done.returncode and AREA in done.stderr and not CONTROL:
        return True, f"the command said {done.stderr}"
    done.check_returncode()
    x.stop("m1")
    x.list_machines("m2")
    x.expect("one machine", lambda: list(x.state_of("m2")["machines"]) == ["m2"])
    started = x.pool("m2", "--patience=30", "start", AREA, check=False)
    holds = until(lambda: (TOP / "m2" / AREA / "archive/cycle-1.proof").exists(), 5)
    return bool(holds), (
        f"the drain said {done.stdout.strip()!r}. The pool now has {list(areas('m2'))}, "
        f"and `pool start` says {(started.stdout + started.stderr).strip()!r}"
    )


main(check)
