"""Hundreds or thousands of areas, played through docs/api.md, with three replicas and a scheduler that has a clock."""

import math
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import calls, iso, records, unix
from harness.capped import lattice
from harness.encoding import text
from harness.extremes import box, period, summary
from harness.hand import Hand, terms
from harness.secure_exchange import Exchange

SIDE = 12


class Crowd(Exchange):
    CALL_S, ATTEMPT_S = 60, 20

    def __init__(self, areas, deadline_s):
        super().__init__(clock=f"[clock]\ncycle_s = 3600\npublish_within_s = {deadline_s}\n")
        self.names, self.mw = [f"a{n:05}" for n in range(areas)], 400 / areas
        self.each(self.enrol)
        draw = random.Random(2)
        self.begin(
            {
                "transmission.m": lattice(SIDE, 250)[0],
                "interfaces.csv": "area,bus\n"
                + "".join(f"{it},{draw.randrange(2, SIDE * SIDE)}\n" for it in self.names),
                "profiles.csv": self.profiles(
                    load=[0.8 + 0.15 * math.sin(n / 15.3) for n in range(200)]
                ),
            }
        )

    def each(self, step, names=None):
        with ThreadPoolExecutor(12) as pool:
            return list(pool.map(step, names or self.names))

    def enrol(self, name):
        self.issue(name, f"area:{name}")
        fallback = records.Fallback(
            base=records.Exchange(p_mw=self.mw), metered_at=iso(int(time.time()))
        )
        operator = f"op{int(name[1:]) % 40}"
        self.direct.call(
            "Enrol",
            calls.EnrolRequest(
                area=name, operator=operator, terms=terms(20), fallback=fallback, seen=0
            ),
        )
        self.hands[name] = Hand(self, name).start()

    def submit_all(self):
        cycle, mw = self.cycle(), self.mw
        day = [
            period(box(0.5 * mw, 1.2 * mw, -0.1 * mw, 0.1 * mw), (mw, 0), miss=(0.02 * mw,) * 5)
        ] * cycle.periods
        model = summary("XXXXXX", unix(cycle.start), day)

        def submit(name):
            hand = self.hands[name]
            hand.version += 1
            payload = model.replace(text("XXXXXX"), text(name))
            submission = calls.Submission(
                version=hand.version, cycle=cycle.number, terms=terms(), payload=payload
            )
            hand.client.call(
                "Submit", calls.SubmitRequest(stamp=hand.stamp(), submission=submission)
            )

        self.each(submit)

    def withdraw(self, name):
        hand = self.hands[name]
        hand.client.call(
            "Withdraw", calls.WithdrawRequest(stamp=hand.stamp(), cause="its input changed")
        )
