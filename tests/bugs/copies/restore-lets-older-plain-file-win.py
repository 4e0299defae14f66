"""After a restore of the registry, a successor's plain files are no longer above its predecessor's.

A feed PUTs `outages.csv` under its plain name to a pool. The area has been moved a few times since the backup, and the
registry is then restored by the manual's steps. Later its active machine loses its network, and just before the feed
goes over to another machine it answers two lists with 202. The standby takes over, gets a new standby, and answers a
later list with 200. The first machine returns. The later list must stand.
The control leaves out the restore, and restarts everything instead.
"""

import json
import re
import shutil
import signal

from harness import CONTROL, TOP, Stuck, http, main, rows, say, until
from harness.pool import Follower, Pool

AREA = "a001"


def list_through_links(x):
    for own in x.machines:
        reach = lambda it: (
            f"127.0.0.1:{x.doors[it]}" if it == own else x.links.address(own, it, x.doors[it])
        )
        lines = "".join(f'{it} = "{reach(it)}"\n' for it in x.machines)
        (TOP / own / "pool.toml").write_text(f"replace_after_s = 15\n[machines]\n{lines}")


def restore(x):
    for n in x.members:
        x.state(n).rename(x.folder(n) / "lost")
        x.flexgate("admin", "restore", "backup", x.state(n))
    for folder in list(TOP.glob(f"m?/{AREA}")):
        (away := TOP / f"old-{folder.parent.name}").mkdir()
        for name in "state", "archive":
            if (folder / name).exists():
                (folder / name).rename(away / name)
        (folder / "state").mkdir()
        shutil.copy(away / "state/homes", folder / "state")


def check():
    x = Pool(3, 1, buses="30", generate=["--mix=plain"])
    own = lambda machine=None: x.state_of(machine)["areas"][AREA]
    put = lambda machine, text: http(
        x.api[machine], f"/areas/{AREA}/inputs/outages.csv", x.key, text, 30
    )
    list_through_links(x)
    x.start(*x.machines)
    x.settle()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    for _ in range(6):
        x.pool("m1", "move", AREA, own()["standby"])
        x.settle()
    x.expect("a first list to get 200", lambda: put("m1", "id\n")[0] == 200)
    before = own()

    x.stop_all(how=signal.SIGTERM)
    if not CONTROL:
        restore(x)
    for machine in before["copies"]:
        config = TOP / machine / AREA / "config.toml"
        linked = json.dumps(x.addresses(through=machine))
        config.write_text(re.sub(r"replicas = .*", f"replicas = {linked}", config.read_text()))
    x.start(*x.members, "scheduler")
    x.leader()
    x.start(*x.machines)
    x.expect("the area", lambda: own()["active"] if x.state_of()["areas"] else None)
    x.read_all()
    x.settle()
    x.cycle_passes()
    old, heir = own()["active"], own()["standby"]
    say(f"its incarnation was {before['incarnation']}, and is {own()['incarnation']}")

    # Its successor's config goes to the new standby, so only `old` loses the registry.
    devices = rows(x.fleet / "areas" / AREA / "devices.csv")
    broken = next(it["id"] for it in devices if it["kind"] == "battery")
    x.links.cut([old], [*(it for it in x.machines if it != old), *x.members])
    earlier = [put(old, text)[0] for text in (f"id\n{devices[0]['id']}\n", "id\n")]
    if earlier != [202, 202]:
        raise Stuck(f"the earlier lists got {earlier}")
    x.STEP_S = 90
    x.expect("the takeover", lambda: own(heir)["active"] == heir)
    x.expect("a new standby", lambda: own(heir)["has_standby"] and own(heir)["standby"] != old)
    later = put(heir, f"id\n{broken}\n")
    if later[0] != 200:
        raise Stuck(f"the later list got {later}")
    x.links.heal(reset=True)
    x.expect("the old copy to leave", lambda: not (TOP / old / AREA).exists())

    def in_force():
        shutil.rmtree(TOP / "fetched", ignore_errors=True)
        x.flexgate("inputs", "--config", TOP / heir / AREA / "config.toml", "--out", "fetched")
        return (TOP / "fetched/outages.csv").read_text()

    holds = until(lambda: broken in in_force(), 10, 1)
    follower = Follower(x)
    x.read_all(heir)
    x.cycle_passes()
    told = until(lambda: follower.rows.get(AREA), 20) or []
    power = [(it["p_mw"], it["q_mvar"]) for it in told if it["id"] == broken]
    kept = sorted(it.name for it in (TOP / heir / AREA).glob("input/kept/*outages*"))
    return bool(holds), (
        f"the last list, which got 200, takes {broken} out. In force is {in_force()!r} ({kept}). "
        f"{broken} is told {power}, and the area's trouble is {own(heir)['trouble']!r}"
    )


main(check)
