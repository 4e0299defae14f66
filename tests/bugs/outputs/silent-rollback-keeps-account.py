"""After a rollback, an area counts on no charge that may be gone.

A virtual machine is saved with its memory at minute 1. Its link then fails, its area is restarted, and a rise in the load
makes it use the battery. At minute 9 it is put back to the snapshot. Period 1 needs 0.25 MWh, which the battery no longer has.

The snapshot is a stopped process whose clock stands, with its folder. The machine that runs on is a copy of that folder.
With `--control` the snapshot has no memory, so the area starts on it anew.
With `--unnoticed` the process sees no pause, and nothing sets its clock.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, TOP, main, say
from harness.one_area import Site
from harness.plant import battery


class Guest(Site):
    """The area has a clock of its own, which is `lag` behind."""

    lag, is_saved = 0, False

    def _set_offset(self, seconds):
        if self.is_saved:
            self.lag += seconds - self.offset
        (TOP / "own.new").write_text(str(seconds - self.lag))
        (TOP / "own.new").rename(TOP / "own")
        super()._set_offset(seconds)


def prepare(x):
    x.environment["area"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "own")}


def run_on_and_go_back(x):
    x.send("area", signal.SIGSTOP)
    x.is_saved = True
    shutil.copytree(TOP / "area", TOP / "on", ignore=shutil.ignore_patterns("*.socket"))
    # The machine that runs on keeps the journal itself, since a start can tell a copy.
    saved, own = (x.state(it) / "journal" for it in ("area", "on"))
    saved.replace(own)
    shutil.copy2(own, saved)
    x.configure("on", 'folder = "input"\nstate = "state"\n', addresses=x.addresses(through="on"))
    x.links.cut(["on"], x.members)
    x.plant.outputs = x.state("on") / "outputs"
    x.start("on")
    time.sleep(2)
    x.load[0] = 3.0
    text = x.held("on", "profiles.csv").splitlines(keepends=True)
    text[3] = text[3].replace(",1.0,", ",3.0,")
    x.deliver("on", "profiles.csv", "".join(text))
    x.expect("the battery to help", lambda: x.orders(0).get("x", 0j).real > 0.9)
    x.go_to(0, 9)
    say(
        f"it gave {x.orders(0)['x'].real:.2f} MW until minute 9, and has {x.plant.energy['x']:.3f} MWh left"
    )

    x.stop("on")
    x.load[0], x.is_saved = 1.0, False
    x.plant.outputs = x.state("area") / "outputs"
    if CONTROL:
        x.stop("area")
        x.start("area")
    else:
        x.send("area", signal.SIGCONT)
    x.links.heal(reset=True)
    time.sleep(3)
    x.lag = 0  # As NTP does.
    x._set_offset(x.offset)
    time.sleep(3)


def check():
    x = Guest([battery("x", 1.5, 0.3, 0.3)], {1: 3.0}, prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.wait_for_summary()

    if "--unnoticed" in sys.argv and not CONTROL:
        time.sleep(3)  # Until it has asked the time for the last skip.
        x.is_saved = True
        x.go_to(0, 9)
        x.plant.energy["x"] -= 0.13
    else:
        run_on_and_go_back(x)
    x.read_meter()
    x.wait_for_summary(must=False)
    verdict = x.verdict(x.gate(1))
    lack, told = x.plant.overdraft(1), x.orders(1).get("x", 0j).real
    x.go_to(1, 12)
    time.sleep(3)
    return lack < 0.005, (
        f"the next result is {verdict}; the battery is told {told:.2f} MW, for which it lacks {lack:.3f} MWh;"
        f" at minute 12 the line is at {x.loading():.0%}; alarm {x.status('area')['alarm']}, /health {x.health('area')[0]}"
    )


main(check)
