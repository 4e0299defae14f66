"""A pair of machines in a period that needs one of two batteries, and deliveries that keep their dates."""

import os
import time

from harness import TOP, say
from harness.documents import numbered
from harness.pair import Pair
from harness.plant import battery
from harness.processes import FEED

NONE_OUT, Z_OUT, Y_OUT = "id\n", "id\nz\n", "id\ny\nz\n"


class Skewed(Pair):
    """The clock of `b` is `ahead`."""

    ahead = 0

    def _set_offset(self, seconds):
        (TOP / "own.new").write_text(str(seconds + self.ahead))
        (TOP / "own.new").rename(TOP / "own")
        super()._set_offset(seconds)

    def enrolled(self):
        self.environment["b"] = {"FLEXGATE_CLOCK_OFFSET_FILE": str(TOP / "own")}


def running_pair(kind=Pair):
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3), battery("z", 0.1, 1, 0.5)]
    x = kind(stores, load={0: 3.0, 1: 3.0}, files={"outages.csv": NONE_OUT})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.show("at first")
    return x


def move_in(x, who, text, dated=None, revision=None):
    """As `mv`, `cp -p` or `rsync -t` does, if it is `dated`. Returns its revision, for the other copy."""
    revision, draft = revision or next(FEED.counter), x.folder(who) / "input/.outages.csv"
    draft.write_text(text)
    if dated:
        os.utime(draft, (dated, dated))
    name = numbered("outages.csv", revision)
    draft.rename(draft.with_name(name))
    draft.with_name(f"{name}.ready").touch()
    return revision


def next_period(x, may_hold=False):
    """Judges the next schedule's outputs, at whichever copy is followed."""
    x.read()
    time.sleep(3)
    verdict = x.verdict(x.gate(1))
    x.go_to(1, 1)
    say("it holds", repr(x.held(x.plant.followed, "outages.csv")))
    holds, line = (x.judge if may_hold else x.serves)(x.plant.followed, 1, 2)
    return holds, f"the next result is {verdict}; {line}"
