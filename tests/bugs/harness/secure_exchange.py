"""Replicas and one scheduler, whose files a script delivers through PUT /inputs."""

import numpy as np

from harness import PERIOD_S, Stuck, iso, rows, until
from harness.fleet import after_next
from harness.hand import Hand, enrol
from harness.registry import Registry

NAME = "scheduler"


def case_text(case):
    out = f"function mpc = transmission\nmpc.version = '2';\nmpc.baseMVA = {case['baseMVA']};\n"
    for name in ("bus", "gen", "branch", "gencost", "dcline"):
        if name in case:
            lines = ("\t" + " ".join(f"{x:.12g}" for x in row) + ";\n" for row in case[name])
            out += f"mpc.{name} = [\n{''.join(lines)}];\n"
    return out


class Exchange(Registry):
    CLIENT_S = 20

    def __init__(self, periods=96, replicas=3, threads=2, clock=""):
        self.first, self.periods, self.hands = after_next(), periods, {}
        study = [] if periods == 96 and replicas == 3 else ["--study", "--periods", periods]
        super().__init__(["--start", iso(self.first), *study], replicas=replicas)
        head = f'folder = "input"\nstate = "state"\noutputs = "outputs"\nthreads = {threads}\n'
        self.configure(NAME, head + self.listeners(NAME) + clock, "scheduler:s")
        self.out = self.folder(NAME) / "outputs"

    def at(self, period):
        return iso(self.first + PERIOD_S * period)

    def profiles(self, **series):
        lines = (
            ",".join([self.at(n), *(f"{x:.6f}" for x in row)])
            for n, row in enumerate(zip(*series.values()))
        )
        return "\n".join([",".join(["time", *series]), *lines, ""])

    def begin(self, files):
        files = {"interfaces.csv": "area,bus\n", **files}
        for name, text in files.items():
            self.deliver(NAME, name, text)
        self.start(NAME)
        for name, text in files.items():
            self.give(name, text)

    def give(self, name, text):
        status, said = self.expect(
            "the API", lambda: (it := self.put(NAME, name, text, 60))[0] not in (None, 202) and it
        )
        if status != 200:
            raise Stuck(f"{name}: {status} {said[:300]}")

    def add_area(self, area, p_mw, q_mvar):
        enrol(self, area, p_mw, q_mvar, 2000)
        self.hands[area] = Hand(self, area).start()

    def offer(self, area, box):
        hand = self.hands[area]
        hand.client.call("Submit", hand.submission(box=box))

    def schedule(self, patience_s=200):
        """Closes the gate, and returns schedule.json."""
        cycle = self.close()
        failures = lambda: self.log(NAME).split("can't publish: ")[1:]
        until(
            lambda: (
                self.ended(cycle) or len(failures()) >= 2 or self.running[NAME].poll() is not None
            ),
            patience_s,
        )
        if not (ended := self.ended(cycle)) or not ended.HasField("schedule"):
            raise Stuck(f"cycle {cycle} has no schedule: {[it[:300] for it in failures()[-1:]]}")
        if not (files := self.outputs(NAME, cycle, 100)):
            raise Stuck("the scheduler wrote no outputs")
        return files

    def table(self, name):
        return rows(self.out / name)


def series(files, name, column):
    """By period, and then row."""
    return np.array([it[column] for it in files[name]], dtype=float).T


def state(files):
    voltages = series(files, "buses", "voltage_pu") * np.exp(
        1j * np.radians(series(files, "buses", "angle_degrees"))
    )
    return voltages, series(files, "generators", "p_mw") + 1j * series(
        files, "generators", "q_mvar"
    )
