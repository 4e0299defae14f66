"""`pool drain m3 --empty` says "m3 has no area left", while m3 runs and has the only copy of a document.

a001 runs on m1, with its standby on m3. The link between those two is cut, and both still reach m2. A list that is
sent to m3 gets 202. The operator, on m1, removes m3 as docs/pool.md says. No disk fails, so the move must not
lose the list. In the control the link is mended just before the command.
"""

import time

from harness import CONTROL, TOP, Stuck, main, rows, until
from harness.pooled import LinkedPool, put, running

AREA = "a001"


def check():
    pool, follower = running(kind=LinkedPool)
    pool.pool("m1", "move", AREA, "m1", "--standby", "m3")
    pool.settle()
    broken = rows(pool.fleet / "areas" / AREA / "devices.csv")[0]["id"]
    pool.links.cut(["m1"], ["m3"])
    pool.expect("the cut to be seen", lambda: not pool.state_of("m3")["machines"]["m1"]["up"])
    answer = put(pool, "m3", AREA, "outages@1.csv", f"id\n{broken}\n")
    if answer[0] not in (200, 202):
        raise Stuck(f"the list got {answer}")
    if CONTROL:
        pool.links.heal()
        time.sleep(3)
    drain = lambda **how: pool.pool("m1", "--patience=60", "drain", "m3", "--empty", **how)
    done = drain(check=False)
    if done.returncode:
        pool.links.heal()
        done = drain()
    left = sorted(it.parent.name for it in TOP.glob("m3/a*/config.toml"))
    pool.stop("m3")
    pool.list_machines("m1", "m2")
    pool.links.heal(reset=True)

    has_it = lambda: list(TOP.glob(f"m[12]/{AREA}/input/kept/*_outages.csv"))
    holds = until(has_it, 20)
    power = [it["p_mw"] for it in follower.rows[AREA] if it["id"] == broken]
    return bool(holds), (
        f"the list got {answer[0]}, and the command said {done.stdout.strip()!r}. m3 still had {left}. "
        f"The area has the list: {bool(holds)}. The outputs of {broken}, which is out, are {power}. "
        f"Its trouble is {pool.state_of()['areas'][AREA]['trouble']!r}"
    )


main(check)
