"""A pool is set up, grows, is patched, loses a machine and shrinks, as docs/pool.md says.

A control system that follows the pool's stream must see no gap in any area's outputs, but for an area that is
stopped. Every document that got 200 must be in force at the end, and every cycle's proof in both archives.
"""

import shutil

from harness import TOP, http, main, say
from harness.pool import Follower, Pool


def check():
    pool, faults = Pool(machines=3, areas=6, spares=1, generate=["--mix=plain"]), []
    pool.STEP_S = 90

    def require(what, holds):
        say("ok:" if holds else "FAILED:", what)
        faults.extend([] if holds else [what])

    def active(machine=None):
        return {name: it["active"] for name, it in pool.state_of(machine)["machines"].items()}

    pool.start("m1", "m2", "m3")
    pool.settle()
    require("new areas are spread", active() == {"m1": 2, "m2": 2, "m3": 2})
    require("a caller needs the token", http(pool.api["m2"], "/status", "wrong")[0] == 401)
    follower = Follower(pool)
    pool.cycle_passes()
    pool.expect("outputs", lambda: all(map(follower.rows.get, pool.areas)))

    files = {it: pool.readings(it) for it in pool.areas}
    files |= {"a001": {"meter.csv": "nonsense"}, "nowhere": files["a002"]}
    codes = {it["area"]: it["code"] for it in pool.post(pool.pack(files), "m3")}
    expected = dict.fromkeys(pool.areas, 200) | {"a001": 422, "nowhere": 422}
    require(f"a bad entry costs only its area: {codes}", codes == expected)

    key = (TOP / "m4/pool.key").read_text()
    pool.flexgate("pool", "init", "x=127.0.0.1:1", "--folder", "other")
    shutil.copy(TOP / "other/pool.key", TOP / "m4")
    pool.list_machines("m1", "m2", "m3", "m4", head="replace_after_s = 15")
    pool.start("m4")
    trouble = lambda: pool.state_of()["machines"].get("m4", {}).get("trouble") or ""
    pool.expect("the stranger to be seen", lambda: "another pool.key" in trouble())
    pool.pool("m1", "balance", "--by-count")
    require("a stranger gets nothing", not list((TOP / "m4").glob("a*/config.toml")))
    pool.stop("m4")
    (TOP / "m4/pool.key").write_text(key)
    (TOP / "m4/api-token").unlink()
    pool.start("m4")
    pool.expect("m4", lambda: not any(it["trouble"] for it in pool.state_of()["machines"].values()))
    pool.pool("m2", "balance", "--by-count")
    require(f"a new machine gets its share: {active()}", min(active().values()) == 1)
    require(
        "an even pool moves nothing", "moved: 0" in pool.pool("m3", "balance", "--by-count").stdout
    )

    pool.pool("m1", "drain")
    require("a drained machine runs nothing", active()["m1"] == 0)
    pool.stop("m1")
    pool.cycle_passes()
    pool.start("m1")
    pool.settle()
    pool.pool("m2", "resume", "m1")
    pool.pool("m2", "balance")
    machines = pool.state_of("m2")["machines"].values()
    require("each machine's storm is foretold", all(it["storm_s"] is not None for it in machines))
    pool.pool("m2", "move", "a002", "m1", "--standby", "m4")
    pool.settle()
    require(
        "an area goes where it is sent", pool.state_of()["areas"]["a002"]["copies"] == ["m1", "m4"]
    )

    pool.stop("m4")
    shutil.rmtree(TOP / "m4")
    pool.machines.remove("m4")
    pool.expect("the loss to be seen", lambda: not pool.is_settled())
    pool.settle()
    pool.list_machines("m1", "m2", "m3")
    answers = pool.read_all()
    require("after a loss, documents get 200 again", all(it["code"] == 200 for it in answers))

    pool.pool("m2", "drain", "m3", "--empty")
    require("an emptied machine has no area", not list((TOP / "m3").glob("a*/config.toml")))
    pool.stop("m3")
    pool.list_machines("m1", "m2")
    last = pool.cycle_passes()
    pool.settle()
    require(f"no outputs had a gap: {follower.gaps}", not follower.gaps + follower.breaches)
    for area in pool.areas:
        revision = next(it["name"] for it in answers if it["area"] == area).split("@")[1]
        name = f"{revision.removesuffix('.csv')}_*_meter.csv"
        kept = [list((TOP / it / area / "input/kept").glob(name)) for it in ("m1", "m2")]
        has_all = lambda area=area: all(
            (TOP / it / area / f"archive/cycle-{cycle}.proof").exists()
            for it in ("m1", "m2")
            for cycle in range(1, last + 1)
        )
        pool.expect(f"the archives of {area}", has_all)
        require(f"{area} has its last reading twice", all(kept))

    pool.pool("m1", "stop", "a003")
    pool.expect("a hold", lambda: not follower.rows["a003"])
    pool.pool("m2", "start", "a003")
    pool.pool("m2", "retire", "a004")
    pool.areas.remove("a004")
    pool.settle()
    require("a retired area's folders are kept", len(list(TOP.glob("m?/.retired/a004.*"))) == 2)
    require("only those two had a gap", set(follower.gaps) == {"a003", "a004"})
    return not faults, "; ".join(faults) or "the pool kept its promises at every step"


main(check)
