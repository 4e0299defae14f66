"""Replicas alone. The script plays the areas and the scheduler, and keeps what was acknowledged."""

from concurrent.futures import ThreadPoolExecutor

from .api import Caller, Failed, calls
from .encoding import idle_schedule
from .hand import Hand, enrol
from .registry import PlainRegistry
from .waiting import expect


class Study(PlainRegistry):
    CALL_S, ATTEMPT_S = 30, 10

    def __init__(self, areas, **options):
        super().__init__(["--study", "--periods", 4, "--timeout", 40], **options)
        self.issue("scheduler", "scheduler:scheduler-1")
        self.scheduler, self.hands = Caller(self, "scheduler"), []
        for n in range(1, areas + 1):
            enrol(self, f"a{n:03}", 0, 0, most=None)
            self.hands.append(Hand(self, f"a{n:03}").start())
        self.summaries, self.schedules = {}, {}

    def caught_up(self):
        """By every sign that the manual gives: /health, `serving`, `payloads_missing` and the log."""

        def has_caught_up(n):
            end, own = max(self.ping(m).committed_index for m in self.running), self.ping(n)
            is_sound = self.health(n, 2)[0] == 200 and own.serving and not own.payloads_missing
            return is_sound and own.committed_index >= end

        for n in self.running:
            expect(f"replica {n} to catch up", lambda: has_caught_up(n), 60)

    def submit_all(self, each, size=0):
        def submit(hand):
            view = hand.view()
            for _ in range(each):
                request = hand.submission(view, size, box=(-1, 1, -1, 1))
                hand.client.call("Submit", request)
                self.summaries[hand.area, hand.version] = request.submission.payload

        with ThreadPoolExecutor(len(self.hands)) as pool:
            list(pool.map(submit, self.hands))

    def gate(self):
        """Closes the gate and publishes a schedule, with a scheduler's certificate."""
        cycle = self.cycle().number
        frozen = self.scheduler.call("Close", calls.CloseRequest(cycle=cycle))
        payload = idle_schedule(frozen)
        self.scheduler.call(
            "Publish", calls.PublishRequest(refreezes=frozen.refreezes, payload=payload)
        )
        self.schedules[cycle] = payload
        return cycle

    def unreadable(self):
        """Each acknowledged summary or schedule that doesn't come back byte for byte."""

        def read(method, request):
            try:
                return self.admin.call(method, request, patience_s=10)
            except Failed:
                return None

        digests, bad = {}, []
        for hand in self.hands:
            request = calls.ListVersionsRequest(area=hand.area, span=calls.Span(limit=10000))
            digests |= {
                (hand.area, it.number): it.digest for it in self.ask("ListVersions", request).items
            }
        for key, payload in self.summaries.items():
            got = key in digests and read("Fetch", calls.FetchRequest(digests=[digests[key]]))
            if not got or list(got.payloads) != [payload]:
                bad.append(key)
        for cycle, payload in self.schedules.items():
            got = read("ReadSchedule", calls.ReadScheduleRequest(cycle=cycle))
            if not got or got.payload != payload:
                bad.append(cycle)
        return bad
