"""Two generated areas of 3,000 buses, with curves and regulators. a001 feeds their tie, and cycle 1's period is running."""

import time

from harness import PERIOD_S, Stuck, records, until
from harness.fleet import Fleet
from harness.formats import rows_if_any, unix


class Pair(Fleet):
    BUSES = "3000"

    def __init__(self, metered_mw=-10):
        if (left := -time.time() % PERIOD_S) < 100:
            time.sleep(left + 1)
        super().__init__(int(time.time()) // PERIOD_S * PERIOD_S)
        self.generate(2, "--cycles=8", "--mix=weak-feeders", "--responding")
        self.add_areas(lambda _: "threads = 1")
        self.add_scheduler(lambda _: "threads = 1")
        for area in self.areas:
            self.flexgate("admin", "hold", area, "--note", "so that no summary need be waited for")
        # The readings set fallbacks that are far from the forecast. They date from before its first
        # period, since one that contradicts it makes a schedule unverifiable, with no search.
        self.read_at = self.first_start - 60
        self.feed(read_at=self.read_at)
        self.start(*self.schedulers, *self.areas)
        time.sleep(3)
        self.result(self.gate_at(metered_mw))
        if not until(self.running_rows, 20):
            raise Stuck("the running period has no rows")
        self.settle()

    def gate_at(self, p_mw):
        self.read_at += 1
        self.meter("a001", p_mw, self.read_at)
        self.expect(
            "the reading", lambda: abs(self.view("a001").status.fallback.p_mw - p_mw) < 1e-6
        )
        return self.gate()

    def result(self, cycle):
        result = self.expect("a result", lambda: self.results("a001").get(cycle))
        if result.verdict == records.VERDICT_UNVERIFIABLE:
            raise Stuck(f"cycle {cycle} wasn't verified: {result.detail}")
        return result

    def settle(self):
        """Waits until the running rows have stood for 6 s."""
        for _ in range(10):
            rows = self.running_rows()
            if not until(lambda: self.running_rows() != rows, 6) and rows:
                return
        raise Stuck("the running rows don't settle")

    def running_rows(self):
        files = (self.state("a001") / "outputs" / it for it in ("now.csv", "running.csv"))
        rows = (row for it in files for row in rows_if_any(it))
        return {
            it["id"]: (it["p_mw"], it["q_mvar"])
            for it in rows
            if unix(it["time"]) == self.first_start
        }
