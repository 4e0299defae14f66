"""One small live area whose battery the scheduler wants, its meter, and its statement."""

from harness import Stuck, iso, rows, say, unix
from harness.one_area import SETTINGS, Site
from harness.plant import battery
from harness.script import TOP

PRICE = 20


class Paid(Site):
    """The plan is 1 MW. The battery is cheaper than the generator, so setpoints are near 0.2 MW."""

    TAKEN = (200,)

    def __init__(self, **options):
        text = self.settings_text = SETTINGS.replace("= 500", f"= {PRICE}")
        prepare = lambda it: it.deliver("area", "area.toml", text)
        super().__init__([battery("store", 0.8, 100, 90)], prepare=prepare, **options)
        self.statements = 0

    def send_rows(self, readings, must=True):
        """PUTs (time, MW, Mvar) rows, and waits until the registry has the last."""
        text = "".join(f"{iso(round(at, 3))},{p:.6f},{q:.6f}\n" for at, p, q in readings)
        status, said = self.put("area", "meter.csv", "time,p_mw,q_mvar\n" + text, 20)
        if status not in self.TAKEN:
            if must:
                raise Stuck(f"PUT meter.csv answered {status}: {said}")
            return status, said
        last = readings[-1][0]
        self.expect(
            "the registry to have the reading",
            lambda: abs(unix(self.view("t").status.metered_at) - last) < 2e-3,
        )
        return status, said

    def asked(self, cycle):
        first = self.admin.setpoints("t", cycle).periods[0]
        return first.p_mw, first.q_mvar

    def statement(self, *more):
        """The rows of `flexgate statement`, by period."""
        self.statements += 1
        out = TOP / f"statement-{self.statements}"
        span = ["--from", iso(self.at(0)), "--until", iso(self.at(2000))]
        self.flexgate("statement", *span, "--out", out, *more)
        return {self.plant.period(unix(it["time"])): it for it in rows(out / "statement.csv")}

    def open_period(self):
        return self.plant.period(unix(self.cycle().start))

    def findings(self):
        return list(self.view("t").status.findings)


def copy_inputs(x, area):
    """A plain folder with the area's model and forecast, as a buyer is given it."""
    (folder := TOP / "copied").mkdir(exist_ok=True)
    for file in "area.toml", "network.m", "devices.csv", "profiles.csv":
        (folder / file).write_text(x.held(area, file))
    return folder


def show(lines):
    for period, it in lines.items():
        cells = ("plan_mw", "setpoint_mw", "metered_mw", "payment", "result")
        say(f"  period {period}:", *(f"{name}={it[name] or '-'}" for name in cells))


def due(line, metered_mw):
    """docs/statements.md's payment for this mean."""
    plan, setpoint = float(line["plan_mw"]), float(line["setpoint_mw"])
    moved = (metered_mw - plan) * (1 if setpoint > plan else -1)
    return round(max(0, min(moved, abs(setpoint - plan))) / 4 * float(line["price_per_mwh"]), 2)
