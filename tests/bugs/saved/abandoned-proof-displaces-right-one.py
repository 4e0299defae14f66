"""After a `force-join`, cycle numbers are used again while the standby is off. It then takes over, and the other copy
returns. The abandoned proofs take the names of those that stand, in the archive that was right too.

--control: the standby is back before the roles change.
"""

import shutil
import time

from harness.processes import free_port
from harness.script import CONTROL, TOP, main, say
from harness.upkeep import Upkeep
from harness.waiting import expect


def check():
    exchange, ports = Upkeep(with_ties=False), [free_port(), free_port()]
    (TOP / "a001b/input").mkdir(parents=True)
    shutil.copytree(TOP / "a001/keys", TOP / "a001b/keys")
    config = (TOP / "a001/config.toml").read_text()
    for name, (own, other) in ("a001", ports), ("a001b", ports[::-1]):
        link = f'[standby]\nlisten = "127.0.0.1:{own}"\npeer = "127.0.0.1:{other}"\n'
        (TOP / name / "config.toml").write_text(config + link)

    def start_standby():
        exchange.await_summaries()
        exchange.start("a001b")
        exchange.expect("a standby", lambda: exchange.status_of("a001").has_standby)

    def play():
        cycle, schedule = exchange.play_cycle()
        expect("the standby's copy", (TOP / f"a001b/archive/cycle-{cycle}.proof").exists, 30)
        return cycle, schedule

    exchange.go_live()
    start_standby()
    play()
    exchange.healthy(1, 2, 3)
    exchange.stop(3)
    play(), play()
    time.sleep(1)
    exchange.stop_all()
    for n in 1, 2:
        exchange.wipe(n)
    exchange.start(2, 3)
    time.sleep(2)
    exchange.flexgate("admin", "force-join", exchange.address(3), "--note", "site A is flooded")
    exchange.start(1)
    exchange.rejoined(1, 2, 3)
    exchange.go_live()
    time.sleep(10)  # The area waits until its last copy has gone unheard.
    played = [exchange.play_cycle() for _ in range(3)]
    time.sleep(3)

    def fails(copy, cycle, schedule):
        folder = TOP / copy
        proof = folder / f"archive/cycle-{cycle}.proof"
        return exchange.run(
            "audit", schedule, "--config", folder / "config.toml", "--proof", proof
        )[0]

    assert not any(fails("a001", *it) for it in played)
    if CONTROL:
        start_standby()
        time.sleep(5)
    exchange.stop("a001")
    if not CONTROL:
        exchange.start("a001b")
    before = exchange.status_of("a001").incarnation
    expect("a takeover", lambda: exchange.status_of("a001").incarnation > before, 90)
    exchange.start("a001")
    expect("a standby", lambda: exchange.status_of("a001").has_standby, 60)
    time.sleep(10)
    wrong = {it: [c for c, s in played if fails(it, c, s)] for it in ("a001", "a001b")}
    say(sorted(it.name for it in (TOP / "a001/archive").glob("*.proof")))
    return not wrong[
        "a001"
    ], f"`audit --proof cycle-N.proof` passed at a001, and now fails for {wrong}"


main(check)
