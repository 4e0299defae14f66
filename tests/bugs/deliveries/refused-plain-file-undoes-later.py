"""A plain file that got 503 is taken later, and replaces a newer one that got 200.

The feed keeps the rules of docs/deliveries.md: it sends one tar file at a time, waits for every answer, and never
sends an old file again. The machines have links of 10 Mbit/s. The one between m1 and m2 is cut for a few seconds.
The first delivery goes to m1 and gets 503. The second goes to m3 and gets 200. The control has no cut.
"""

import time

from harness import CONTROL, Stuck, main, rows
from harness.pooled import LinkedPool, in_force, pack, running


def check():
    pool, follower = running(areas=8, kind=LinkedPool)
    for area in pool.areas:
        pool.pool("m1", "move", area, "m2", "--standby", "m3")
    pool.settle()
    pool.links.set(list(pool.links.ports), rate=1_250_000)
    own = lambda area: pool.fleet / "areas" / area
    broken = {it: rows(own(it) / "devices.csv")[0]["id"] for it in pool.areas}
    forecasts = {f"{it}/profiles.csv": pool.dated(own(it) / "profiles.csv") for it in pool.areas}
    older = forecasts | {f"{it}/outages.csv": "id\n" for it in pool.areas}
    newer = {f"{it}/outages.csv": f"id\n{broken[it]}\n" for it in pool.areas}
    pool.read_all("m1")

    if not CONTROL:
        pool.links.cut(["m1"], ["m2"])
    first = {it["code"] for it in pool.post(pack(older), "m1")}
    second = {it["area"]: it["code"] for it in pool.post(pack(newer), "m3")}
    pool.links.set(list(pool.links.ports), out=True, back=True)
    confirmed = [it for it in pool.areas if second[it] == 200]
    if not confirmed:
        raise Stuck(f"the second delivery got {second}")
    time.sleep(8)

    undone = [it for it in confirmed if broken[it] not in in_force(pool, "m2", it, "outages.csv")]
    is_driven = lambda area: any(
        it["id"] == broken[area] and float(it["p_mw"]) for it in follower.rows[area]
    )
    alarms = [it for it in undone if pool.state_of()["areas"][it]["trouble"]]
    return not undone, (
        f"the older files got {first}. Of {len(confirmed)} newer lists that got 200, {len(undone)} are undone: "
        f"{undone}. {sum(map(is_driven, undone))} of those areas give power to the device that is out, "
        f"and {len(alarms)} ask for help"
    )


main(check)
