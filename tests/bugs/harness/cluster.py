"""The usual exchange: three replicas, two schedulers and a few generated areas."""

import time

from .fleet import Fleet
from .formats import iso, rows, rows_if_any, unix
from .waiting import until


class Cluster(Fleet):
    def __init__(self, areas=2, with_ties=True, scheduler_config="", **options):
        super().__init__(**options)
        self.generate(areas, "--cycles=200", with_ties=with_ties)
        # A steady 0.5 MW more in each section, so that it is plain to see.
        for tie in rows_if_any(self.fleet / "ties.csv"):
            file = self.fleet / "areas" / tie["area"] / "devices.csv"
            bus = next(it["bus"] for it in rows(file) if it["id"].startswith(tie["tie"] + "-"))
            file.write_text(file.read_text() + f"{tie['tie']}-steady,{bus},load,0.5,0,,,,,,\n")
        self.add_areas(self.settings)
        for _ in range(2):
            self.add_scheduler(
                lambda it: (
                    f'{self.settings(it)}outputs = "outputs"\nthreads = 2\n{scheduler_config}'
                )
            )

    def settings(self, name):
        """More lines for an area's or a scheduler's config file."""
        return ""

    def go_live(self, schedulers=None, read_at=None):
        """Starts the schedulers and the areas, and waits for every area's summary."""
        self.feed(read_at=read_at)
        self.start(*(self.schedulers if schedulers is None else schedulers), *self.areas)
        self.wait_for_summaries()

    def wait_for_summaries(self, *areas):
        time.sleep(0.7)  # For input that was just delivered to withdraw the last ones.
        self.expect("the areas' summaries", lambda: all(map(self.has_summary, areas or self.areas)))

    def declare(self, area, p_mw, at=None):
        """Delivers a reading, and waits until the registry has it."""
        at = round(at or self.now(), 3)
        self.meter(area, p_mw, at)
        self.expect(
            f"{area}'s reading", lambda: abs(unix(self.view(area).status.metered_at) - at) < 1e-3
        )

    def switch(self, area, tie, feeder, at):
        self.deliver(area, "ties.csv", f"time,tie,feeder\n{iso(at)},{tie},{feeder}\n")

    def fallback(self, area):
        return self.view(area).status.fallback.p_mw

    def setpoint(self, area, cycle):
        return self.admin.setpoints(area, cycle).periods[0].p_mw

    def result(self, area, cycle, patience_s=20):
        """The area's report, once it is of this cycle. None if it never is."""
        return until(
            lambda: (it := self.view(area).status.last_report).cycle == cycle and it, patience_s
        )

    def now_rows(self, area):
        return rows_if_any(self.state(area) / "outputs/now.csv")
