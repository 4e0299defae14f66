"""Two neighbours, `t` and `u`, whose registry is restored after the hydro plant has gone to `u`."""

from signal import SIGTERM

from . import TOP, iso, records, rows, unix, until
from .formats import charge_text, meter_text, rows_if_any
from .room import Room, loading


class Tied(Room):
    def __init__(self, has_shed=False, **options):
        """The shed is on a second tie."""
        super().__init__(("t", "u"), **options)
        ties = '}, { tie = "shed", branch = "bus:2-4" }]' if has_shed else "}]"
        for area in self.areas:
            config = TOP / area / "config.toml"
            config.write_text(self.listeners(area) + config.read_text().replace("}]", ties))
        if has_shed:
            self.flexgate("admin", "add-tie", "shed", "--feeder", "t", "--neighbour", "u")

    def start_areas(self, *areas):
        for area in areas:
            self.deliver(area, "meter.csv", meter_text(iso(self.now()), 1.9, 0))
            self.deliver(area, "charge.csv", charge_text(iso(self.now()), {"store": 20}))
        self.start(*areas)

    def start_with_spare(self):
        """Starts both areas, and a standby for `u`."""
        self.add_standby("u", "spare")
        config = TOP / "spare/config.toml"
        config.write_text(self.listeners("spare") + config.read_text().split("\n", 2)[2])
        self.start_areas("t", "u")
        self.wait_for_summaries()
        self.start_areas("spare")

        def is_in_step():
            status = self.status("spare")
            return status["waiting"] and "standby" not in status["warnings"]

        self.expect("the standby", is_in_step)

    def pass_two_gates(self):
        for _ in range(2):
            self.wait_for_summaries()
            cycle = self.gate()
            self.expect("the result", lambda: self.results("t").get(cycle))

    def take_hydro(self, area, copy=None):
        """Reports that at one of the area's copies, and waits until the registry has the report."""
        at = self.now()
        self.deliver(copy or area, "ties.csv", f"time,tie,feeder\n{iso(at)},hydro,{area}\n")

        def is_saved():
            report = self.view(area).ties["hydro"].reports.get(area)
            return report and abs(unix(report.at) - at) < 0.001

        self.expect("the switch", is_saved)

    def load(self, name, has_hydro=False):
        """The most that the rows in one of `t`'s output files put on its line."""
        told = rows_if_any(self.state("t") / "outputs" / name)
        exchanges = (complex(float(it["p_mw"]), float(it["q_mvar"])) for it in told)
        return max((loading(it, has_hydro) for it in exchanges), default=0)

    def restore_all(self):
        """By the manual's steps, up to the start of the areas."""
        self.stop_all(SIGTERM)
        for who in *self.members, *self.areas:
            self.wipe(who)
        for n in self.members:
            self.flexgate("admin", "restore", "backup", self.state(n))
        self.start_registry()

    def start_registry(self):
        self.start(*self.members, "scheduler")
        self.leader()
        self.point_admin(self.members)

    def judge_unless_it_holds(self):
        if not until(lambda: self.has_summary("t"), 15):
            return True, "it holds"
        return self.judge_next_gate()

    def judge_next_gate(self):
        """Whether `t`'s line can carry its outputs without the hydro plant."""
        cycle = self.gate()
        result = self.expect("the result", lambda: self.results("t").get(cycle))
        now = self.expect("outputs", lambda: rows(self.state("t") / "outputs/now.csv"))[0]
        load = loading(complex(float(now["p_mw"]), float(now["q_mvar"])), has_hydro=False)
        feeder, verdict = self.view("t").ties["hydro"].feeder, records.Verdict.Name(result.verdict)
        line = f"feeder {feeder}; {verdict}; line at {load:.0%}; /health {self.health('t')}"
        return load < 1.02, line
