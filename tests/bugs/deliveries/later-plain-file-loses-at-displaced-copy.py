"""A plain file that a pool answers with 202 loses to an earlier one, and nobody is told.

A pool of two has one name for its API, so the feed can't choose its machine. m1 is cut off from m2 and from the
registry, and m2 takes a001 over. Both machines' /health is 200. The feed sends a list, which reaches m2, waits for
the answer, and sends a later list, which reaches m1. The links are mended. No disk fails.
In the control both lists reach m2.
"""

import json
import re
import time

from harness import CONTROL, TOP, Stuck, main, rows, until
from harness.pooled import LinkedPool, in_force, put, running

AREA = "a001"


def check():
    pool, follower = running(machines=2, kind=LinkedPool)
    pool.pool("m1", "stop", AREA)
    config, linked = TOP / "m1" / AREA / "config.toml", json.dumps(pool.addresses(through="m1"))
    config.write_text(re.sub(r"replicas = .*", f"replicas = {linked}", config.read_text()))
    pool.pool("m1", "start", AREA)
    pool.settle()
    pool.pool("m1", "move", AREA, "m1")
    pool.settle()
    time.sleep(3)

    broken, before = (
        rows(pool.fleet / "areas" / AREA / "devices.csv")[0]["id"],
        dict(follower.highest),
    )
    pool.links.cut(["m1"], ["m2", *pool.members])
    pool.expect("the takeover", lambda: follower.highest[AREA] > before[AREA])
    healths = [pool.health(it)[0] for it in pool.machines]
    first = put(pool, "m2", AREA, "outages.csv", "id\n")
    second = put(pool, "m2" if CONTROL else "m1", AREA, "outages.csv", f"id\n{broken}\n")
    pool.links.heal()
    if first[0] not in (200, 202):
        raise Stuck(f"the first list got {first}")
    if second[0] not in (200, 202):
        return True, f"the later list got {second[0]}, so its feed sends it again"
    pool.expect("a standby", lambda: pool.state_of("m2")["areas"][AREA]["has_standby"])
    stands = lambda: broken in in_force(pool, "m2", AREA, "outages.csv")
    # Nothing can order the two lists, so the area may also hold, if it names the file.
    alarm = lambda: pool.state_of("m2")["areas"][AREA]["trouble"] or ""
    is_held = lambda: not CONTROL and not follower.rows[AREA] and "outages.csv" in alarm()
    holds = until(lambda: is_held() or stands(), 20, 1)
    if is_held():
        put(pool, "m2", AREA, "outages.csv", f"id\n{broken}\n")
        holds = until(lambda: stands() and "outages.csv" not in alarm(), 20, 1)
    power = [it["p_mw"] for it in follower.rows[AREA] if it["id"] == broken]
    return bool(holds), (
        f"/health was {healths}. The lists got {first[0]} and {second[0]}. The later is in force, or the area holds: {bool(holds)}. "
        f"{broken}, which is out, has the outputs {power}. "
        f"The area's trouble is {pool.state_of('m2')['areas'][AREA]['trouble']!r}"
    )


main(check)
