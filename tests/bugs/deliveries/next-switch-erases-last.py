"""A switch that got 200 is saved.

An area is cut off, and the disk of its `state` is full. Two sections are switched to it, each in a `PUT` of its own,
and it is restarted once there is room. With `--control` the disk isn't full, and it is killed just after the second 200.
It needs the right to mount.
"""

import threading
import time

from harness import CONTROL, expect, iso, main, mounts, say
from harness.hand import enrol
from harness.one_area import Site
from harness.plant import battery

SECTION_MW = {"t1": 0.6, "t2": 0.1}
# The sections' branches are so short that the plant may count their loads at bus 2.
NETWORK = """function mpc = t
mpc.version = '2';
mpc.baseMVA = 1;
mpc.bus = [1 3 0 0 0 0 1 1 0 20 1 1.1 0.9; 2 1 0 0 0 0 1 1 0 20 1 1.1 0.9; 3 1 0.6 0 0 0 1 1 0 20 1 1.1 0.9; 4 1 0.1 0 0 0 1 1 0 20 1 1.1 0.9];
mpc.gen = [1 0 0 999 -999 1 1 1 999 -999];
mpc.branch = [1 2 0.001 0.002 0 2 0 0 0 0 1 -360 360; 2 3 0.0001 0.0002 0 2 0 0 0 0 0 -360 360; 2 4 0.0001 0.0002 0 2 0 0 0 0 0 -360 360];
"""


class Tied(Site):
    def flexgate(self, *words, **options):
        sections = [f"--section={tie}={mw},0" for tie, mw in SECTION_MW.items()]
        done = super().flexgate(*words, *sections * ("apply" in words), **options)
        if "enrol" in words:
            enrol(self, "n", 0.7, 0, most=20)
            for tie in SECTION_MW:
                self.flexgate("admin", "add-tie", tie, "--feeder", "n", "--neighbour", "t")
        return done


def prepare(x):
    x.deliver("area", "network.m", NETWORK)
    x.deliver("scheduler", "interfaces.csv", "area,bus\nt,2\nn,2\n")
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
    ties = 'ties = [{ tie = "t1", branch = 2 }, { tie = "t2", branch = 3 }]'
    x = Tied([battery("x", 1.5, 4, 3)], {0: 2.5}, area_config=ties, prepare=prepare)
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
