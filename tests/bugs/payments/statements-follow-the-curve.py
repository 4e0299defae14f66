"""A seeded power curve goes from a control system through a gateway and a pair into the statement.

Each period has one fault. A seed may be given, and `--control` has no fault but the last, a retirement.
"""

import random
import sys
import time

from harness import CONTROL, iso, main, say, unix
from harness.room import CHARGE, METER_P, METER_Q, Gateway, Room

SEED = next((int(it) for it in sys.argv[1:] if it.isdigit()), 1)
# Each of a period's few steps is under 1 MW, and is sampled within a second.
TOLERANCE_MW = 0.005


class Plant(Room):
    def __init__(self):
        super().__init__()
        self.dice, self.steps, self.feed = random.Random(SEED), [], self.source()
        self.add_standby("t", "spare")
        self.start("t")
        Gateway(self, "gateway", "t", "t", self.feed, {}, "meter_every_s = 1")
        self.wait_for_summaries()
        self.start("spare")
        self.copies = ["t", "spare"]

    def show(self, mw):
        self.shown = mw
        for address, value in (METER_P, mw), (METER_Q, 0.0), (CHARGE, 20.0):
            self.feed.set(address, value)

    def move(self):
        """Up and down in turn, so that no lost stretch goes unnoticed."""
        self.show(1 + (len(self.steps) % 2 * 12 + self.dice.randrange(4)) / 16)
        self.steps.append((self.now(), self.shown))

    def await_reading(self):
        since = self.now() + 1

        def is_read():
            self.show(self.shown)
            return unix(self.view("t").status.metered_at) > since

        self.expect("a reading", is_read)

    def run_to(self, moment):
        self.jump_to(moment)
        time.sleep(2)
        self.await_reading()

    def mean(self, start):
        ends = [min(max(at, start), start + 900) for at, _ in self.steps] + [start + 900]
        return sum(it[1] * (ends[n + 1] - ends[n]) for n, it in enumerate(self.steps)) / 900

    def restart(self, _):
        self.stop(*self.copies)
        self.move()
        time.sleep(15)
        self.move()
        self.start(*self.copies)

    def take_over(self, _):
        self.expect("a standby", lambda: self.view("t").status.has_standby)
        active = next(it for it in self.copies if not self.status(it)["waiting"])
        self.stop(active)
        self.move()
        self.await_reading()
        self.start(active)

    def correct(self, start):
        """The meter is in kW for a while. The period's two rows come later, each in a file of its own."""
        right = self.shown
        self.show(1000 * right)
        time.sleep(3)
        self.show(right)
        self.await_reading()
        self.run_to(start + 930)
        for at in start + 1, start + 900:
            mw, now = self.mean(start) if at > start + 1 else self.level(start), self.now() + 2
            text = f"time,p_mw,q_mvar\n{iso(at)},{mw},0\n{iso(now)},{self.shown},0\n"
            for copy in self.copies:
                self.deliver(copy, "meter.csv", text)
            time.sleep(3)

    def level(self, moment):
        return [mw for at, mw in self.steps if at <= moment][-1]


def check():
    plant = Plant()
    faults = plant.dice.sample([plant.restart, plant.take_over, plant.correct], 3)
    plant.move()
    plant.await_reading()
    for period, fault in enumerate(faults):
        if period == 0:
            plant.gate()
            plant.stop("scheduler")
        elif period == 1:
            plant.flexgate("admin", "skip", plant.close(), "--advance=2", "--note=a test")
        start = plant.first + 900 * period
        plant.run_to(start + plant.dice.randrange(100, 300))
        plant.move()
        plant.await_reading()
        plant.run_to(start + plant.dice.randrange(400, 700))
        if not CONTROL:
            say(f"period {period}: {fault.__name__}")
            fault(start)
        plant.await_reading()
    plant.flexgate("admin", "retire", "t", "--note=a test")
    for _ in range(3):
        plant.flexgate("admin", "skip", plant.close(), "--note=a test")
    lines = plant.admin.statement(iso(plant.first), iso(plant.first + 2700), "t")
    errors = [round(it.metered.p_mw - plant.mean(unix(it.start)), 4) for it in lines]
    holds = len(errors) == 3 and max(map(abs, errors)) <= TOLERANCE_MW
    return holds, f"seed {SEED}: the means are off the curve's by {errors} MW"


main(check)
