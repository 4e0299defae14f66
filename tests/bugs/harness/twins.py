"""The paid area of `harness.books`, with a standby called `twin`."""

import shutil
import signal
import time

from harness import TOP, Stuck, expect, free_port, iso
from harness.books import Paid
from harness.documents import numbered
from harness.processes import FEED

COPIES = "area", "twin"


class Twins(Paid):
    TAKEN = 200, 202  # A copy answers 202 while the other is down, or cut off.

    def __init__(self, config=""):
        super().__init__()
        doors = {name: free_port() for name in COPIES}
        self.stop("area", how=signal.SIGTERM)
        shutil.copytree(TOP / "area/keys", TOP / "twin/keys")
        (TOP / "twin/input").mkdir()
        for name, other in COPIES, COPIES[::-1]:
            peer = self.links.address(name, other, doors[other])
            head = f'{config}folder = "input"\nstate = "state"\n{self.listeners(name)}[standby]\n'
            head += f'listen = "127.0.0.1:{doors[name]}"\npeer = "{peer}"\n'
            self.configure(name, head, addresses=self.addresses(through=name))
        self.start("area")
        self.expect("a start", lambda: self.incarnation() > 1 and self.has_summary("t"))
        self.start("twin")
        self.expect("a standby", lambda: self.view("t").status.has_standby)

    def incarnation(self):
        return self.view("t").status.incarnation

    def put_meter(self, name, text, patience_s=20):
        """PUTs the feed's next document. The same text for the other copy keeps its number."""
        document = numbered("meter.csv", FEED.revision(name, "meter.csv", text))
        return self.put(name, document, text, patience_s)

    def give(self, copies, *readings):
        """PUTs (time, MW) rows, each of which must be acknowledged."""
        text = "time,p_mw,q_mvar\n" + "".join(f"{iso(at)},{mw:.6f},0\n" for at, mw in readings)
        for name in copies:
            self.expect(f"{name}'s port", lambda name=name: self.health(name)[0])
            if (answer := self.put_meter(name, text))[0] not in self.TAKEN:
                raise Stuck(f"PUT meter.csv at {name} answered {answer}")

    def overrule_right_row(self):
        """The active copy gets period 0's mean, and the standby then a wrong one. Returns the right one and its payment."""
        right = self.asked(self.pass_gate(0))[0]
        self.gate(1)
        self.go_to(1, 2)
        line, current = lambda: self.statement()[0], (self.at(1, 2), right)
        self.give(["area"], (self.at(1), right), current)
        due = self.expect("a payment", lambda: float(line()["payment"] or 0))
        time.sleep(3)
        self.give(["twin"], (self.at(1), 1.1), current)
        expect("the standby's row", lambda: float(line()["metered_mw"]) == 1.1, 45)
        return right, due
