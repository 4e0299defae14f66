"""An exchange whose areas never start, so that only the transmission grid's solve counts."""

from . import transmission
from .fleet import Fleet
from .formats import PERIOD_S, iso, rows, unix
from .script import Stuck
from .waiting import until

SCHEDULER = "scheduler-1"
FAILURE = "can't publish: "


class Solves(Fleet):
    CLIENT_S = 10

    def __init__(self, areas, seed):
        super().__init__()
        self.generate(areas, f"--seed={seed}", "--cycles=20", with_ties=False)
        self.add_areas(lambda _: "")
        settings = f'outputs = "outputs"\nthreads = 2\n{self.listeners(SCHEDULER)}'
        self.add_scheduler(lambda _: settings, has_forecast=False)
        self.case = transmission.parse((self.fleet / "transmission.m").read_text())
        self.interfaces = {it["area"]: int(it["bus"]) for it in rows(self.fleet / "interfaces.csv")}

    def give(self, day):
        """Starts the scheduler on a `transmission.Day` for the open cycle, and returns once it is in force."""
        start = unix(self.cycle().start)
        loads = (f"{iso(start + PERIOD_S * n)},{it!r}\n" for n, it in enumerate(day.loads))
        files = {
            "transmission.m": transmission.text(day.case),
            "interfaces.csv": "area,bus\n"
            + "".join(f"{a},{b}\n" for a, b in day.interfaces.items()),
            "profiles.csv": "time,load\n" + "".join(loads),
            "outages.csv": "element,row,from,until\n",
        }
        for file, text in files.items():
            self.deliver(SCHEDULER, file, text)
        self.start(SCHEDULER)
        for file, text in files.items():
            put = lambda: self.put(SCHEDULER, file, text, 30)
            status, said = self.expect("the scheduler's API", lambda: (it := put())[0] and it)
            if status != 200:
                raise Stuck(f"{file}: {status} {said[:300]}")

    def solve(self, day):
        """Closes the gate on this day, and returns a `transmission.Answer`. Three failed solves end the wait."""
        self.give(day)
        cycle = self.close()
        failures = lambda: self.log(SCHEDULER).split(FAILURE)[1:]
        until(lambda: self.ended(cycle) or len(failures()) >= 3, 100)
        if not (ended := self.ended(cycle)) or not ended.HasField("schedule"):
            raise Stuck(f"cycle {cycle} has no schedule: {failures()[-1:]}")
        if not (files := self.outputs(SCHEDULER, cycle, 100)):
            raise Stuck("the scheduler wrote no outputs")
        exchanges = {
            area: [complex(it.p_mw, it.q_mvar) for it in self.admin.setpoints(area, cycle).periods]
            for area in self.areas
        }
        return transmission.Answer(files, exchanges)
