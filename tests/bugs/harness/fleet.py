"""A generated fleet's folders, with their enrolment and their live inputs."""

import shutil
import time
import tomllib

from .formats import PERIOD_S, charge_text, iso, meter_text, rows_if_any, rows_in, unix
from .networks import drop_forecast_errors
from .registry import Registry
from .script import TOP


def after_next():
    """The start of the quarter-hour after next."""
    return (int(time.time()) // PERIOD_S + 2) * PERIOD_S


class Fleet(Registry):
    """Forecasts are dated again to start at `first_start`.

    Their first `later_periods` rows are left out, which gives another time of day.
    """

    BUSES = "40"

    def __init__(self, first_start=None, later_periods=0, form=(), **options):
        self.first_start, self.later_periods = first_start or after_next(), later_periods
        self.fleet, self.schedulers = TOP / "fleet", []
        super().__init__(["--start", iso(self.first_start), *form], **options)

    def generate(self, areas, *flags, with_ties=True):
        """Area n feeds a tie to area n + 1."""
        self.flexgate(
            "generate", f"--areas={areas}", f"--buses={self.BUSES}", "--out", self.fleet, *flags
        )
        drop_forecast_errors(self.fleet)
        self.areas = sorted(folder.name for folder in (self.fleet / "areas").iterdir())
        self.ties = rows_if_any(self.fleet / "ties.csv") if with_ties else []

    def add_areas(self, settings):
        """Enrols the areas and their ties. `settings(area)` gives more lines of its config file."""
        for area in self.areas:
            ties = [it for it in self.ties if it["area"] == area]
            head = f'folder = "input"\nstate = "state"\n{settings(area)}\n'
            head += "".join(
                f'[[ties]]\ntie = "{it["tie"]}"\nbranch = {it["branch"]}\n' for it in ties
            )
            self.configure(area, head, f"area:{area}")
            folder = TOP / area / "input"
            shutil.copytree(self.fleet / "areas" / area, folder)
            self.deliver(area, "profiles.csv", self.redated(folder / "profiles.csv"))
            text = (folder / "area.toml").read_text()
            if "forecast_error" not in text:
                self.deliver(
                    area, "area.toml", text + "[forecast_error]\nload = 0.02\nsolar = 0.05\n"
                )
            sections = [f"--section={it['tie']}=0.1,0" for it in ties]
            application = f"{area}/application.toml"
            self.flexgate("admin", "apply", folder, "--base=2,0.5", *sections, "--out", application)
            self.flexgate(
                "admin", "enrol", application, "--operator", tomllib.loads(text)["operator"]
            )
        for tie in sorted({it["tie"] for it in self.ties}):
            ends = {it["closed"]: it["area"] for it in self.ties if it["tie"] == tie}
            self.flexgate("admin", "add-tie", tie, "--feeder", ends["1"], "--neighbour", ends["0"])

    def add_scheduler(self, settings, has_forecast=True):
        name = f"scheduler-{len(self.schedulers) + 1}"
        self.schedulers.append(name)
        head = f'folder = "input"\nstate = "state"\n{settings(name)}\n'
        self.configure(name, head, f"scheduler:{name}")
        for file in "transmission.m", "interfaces.csv":
            self.deliver(name, file, (self.fleet / file).read_text())
        if has_forecast:
            self.deliver(name, "profiles.csv", self.redated(self.fleet / "profiles.csv"))

    def redated(self, profiles):
        header, *lines = profiles.read_text().splitlines()
        dated = (
            f"{iso(self.first_start + PERIOD_S * n)},{line.split(',', 1)[1]}"
            for n, line in enumerate(self.forecast_rows(lines))
        )
        return "\n".join([header, *dated, ""])

    def forecast_rows(self, lines):
        return lines[self.later_periods :]

    def now(self):
        """The meters' time: the wall clock's, until quick gates have run ahead of it."""
        return max(time.time(), unix(self.cycle().start) - 2 * PERIOD_S)

    def meter(self, area, p_mw, at=None):
        self.deliver(area, "meter.csv", meter_text(iso(at or self.now()), p_mw, 0.5))

    def charge(self, area, at=None):
        stores = [it for it in rows_in(self.held(area, "devices.csv")) if it["kind"] == "battery"]
        if held := {it["id"]: float(it["e_mwh"]) * float(it["soc"]) for it in stores}:
            self.deliver(area, "charge.csv", charge_text(iso(at or self.now()), held))

    def feed(self, *areas, read_at=None):
        for area in areas or self.areas:
            self.meter(area, 2.1, read_at)
            self.charge(area)
