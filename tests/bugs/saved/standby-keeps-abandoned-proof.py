"""After a `force-join`, a cycle's number is used again. The standby's archive keeps the abandoned proof
under that name, and never gets the proof of the schedule that stands.

--control: no replica falls behind, so no number is used again.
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
    if not CONTROL:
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
    start_standby()
    played = [play() for _ in range(3)]
    time.sleep(3)

    def fails(copy, cycle, schedule):
        folder = TOP / copy
        proof = folder / f"archive/cycle-{cycle}.proof"
        return exchange.run(
            "audit", schedule, "--config", folder / "config.toml", "--proof", proof
        )[0]

    assert not any(fails("a001", *it) for it in played)
    lacking = [cycle for cycle, schedule in played if fails("a001b", cycle, schedule)]
    say(sorted(it.name for it in (TOP / "a001b/archive").glob("*.proof")))
    return not lacking, (
        f"of cycles {[it[0] for it in played]}, the active copy can prove all, and the standby can't prove {lacking}"
    )


main(check)
