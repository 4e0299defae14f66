"""A switch that got 200 is saved.

An area is cut off, and the disk of its `state` is full. Two sections are switched to it, each in a `PUT` of its own,
and it is restarted once there is room. With `--control` the disk isn't full, and it is killed just after the second 200.
It needs the right to mount.
"""

import threading
import time

from harness import CONTROL, expect, iso, main, mounts, say
from harness.two_ties import TwoTies

SECTION_MW = {"t1": 0.6, "t2": 0.1}


def prepare(x):
    mounts.small_disk(x.state("area"), "16m")


def keep_full(filler, is_full):
    """As a runaway log does, it takes whatever room comes free."""
    with open(filler, "wb", buffering=0) as file:
        while is_full.is_set():
            try:
                file.write(bytes(4096))
            except OSError:
                time.sleep(0.002)
    filler.unlink()


def check():
    x = TwoTies(SECTION_MW, {0: 2.5}, prepare)
    x.links.cut(["area"], x.members)
    filler, is_full = x.state("area") / "filler", threading.Event()
    if not CONTROL:
        is_full.set()
        threading.Thread(target=keep_full, args=(filler, is_full), daemon=True).start()
        # The journal's last block has some room, which readings use up.
        expect(
            "the journal to fail",
            lambda: x.read() or (x.state("area") / "journal.behind").exists(),
            100,
        )
    texts = {tie: f"time,tie,feeder\n{iso(round(x.now(), 3))},{tie},t\n" for tie in SECTION_MW}
    answers = {tie: x.put("area", "ties.csv", text, 10)[0] for tie, text in texts.items()}
    say("PUT answered", answers)
    time.sleep(0 if CONTROL else 3)
    x.stop("area")
    x.plant.load = {0: 2.5 + sum(SECTION_MW.values())}
    is_full.clear()
    x.expect("room", lambda: not filler.exists())
    x.links.heal(reset=True)
    x.start("area")
    for tie in (tie for tie, status in answers.items() if status != 200):
        x.expect("a repeat", lambda: x.put("area", "ties.csv", texts[tie], 10)[0] == 200)
    time.sleep(3)
    x.read()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(0))
    x.go_to(0, 1)
    feeders = {name: it.feeder for name, it in sorted(x.view("t").ties.items())}
    return set(feeders.values()) == {"t"}, (
        f"t feeds both, and the registry has {feeders}; the next result is {verdict}, with the line at {x.loading():.0%};"
        f" alarm {x.status('area')['alarm']}, /health {x.health('area')[0]}"
    )


main(check)
