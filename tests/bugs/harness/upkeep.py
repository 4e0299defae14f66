"""An exchange that goes through whole cycles between an operator's steps. Its areas keep archives."""

import time

from .api import calls
from .fleet import Fleet
from .waiting import expect


class Upkeep(Fleet):
    COMMAND_S, STOP_S, CLIENT_S = 200, 10, 8

    def __init__(self, with_ties=True, **options):
        super().__init__(**options)
        self.point_admin(self.ports)
        self.generate(2, "--cycles=200", with_ties=with_ties)
        self.add_areas(lambda _: 'archive = "archive"')
        self.add_scheduler(lambda _: 'outputs = "outputs"\nthreads = 1')

    def go_live(self):
        self.feed()
        self.start(*self.schedulers, *self.areas)

    def healthy(self, *replicas):
        self.expect(
            f"replicas {replicas} to be healthy",
            lambda: all(self.health(n, 2)[0] == 200 for n in replicas),
        )

    def rejoined(self, *replicas):
        """As `healthy`, but the one disk that a `force-join` kept may truly lack a payload."""
        is_well = lambda it: it[0] == 200 or "payloads are on no replica" in str(it[1])
        self.expect(
            f"replicas {replicas} to rejoin",
            lambda: all(is_well(self.health(n, 2)) for n in replicas),
        )

    def await_summaries(self, *areas):
        expect("summaries", lambda: all(map(self.has_summary, areas or self.areas)), 60)

    def status_of(self, area):
        return self.view(area).status

    def history(self):
        """Each published schedule's ID, by cycle."""
        request = calls.ListCyclesRequest(span=calls.Span(first_cycle=1, limit=10000))
        items = self.ask("ListCycles", request).items
        return {it.cycle.number: it.schedule.id for it in items if it.HasField("schedule")}

    def play_cycle(self, *areas):
        """An ordinary cycle, with these areas (by default all) on their summaries. Returns it and its schedule's ID."""
        self.feed(*areas)
        time.sleep(0.3)
        self.await_summaries(*areas)
        cycle = self.gate()
        has_reported = lambda area: self.status_of(area).last_report.cycle == cycle
        self.expect("results", lambda: all(map(has_reported, areas or self.areas)))
        return cycle, self.ended(cycle).schedule.id
