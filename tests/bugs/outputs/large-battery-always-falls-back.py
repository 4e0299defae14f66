"""docs/connecting.md, of the limits that an area enrols with: "A running area cuts its sets to them."

A real area has a load of 1 MW and a battery of 1 MW, and is enrolled for 0.5 to 1.5 MW. The registry tests its set only with the
battery idle, so it is saved, and the area never learns to cut it. Whenever prices make the battery worth using, the scheduler
drops the summary. With --control it is enrolled for 3 MW either way.
"""

from harness import CONTROL, iso, main
from harness.cases import TWO_BUSES
from harness.one_area import SETTINGS, Site
from harness.plant import battery

LIMITS = "-3,3" if CONTROL else "0.5,1.5"


class Limited(Site):
    def flexgate(self, *words, **options):
        return super().flexgate(
            *words, *[f"--p-mw={LIMITS}"] * (words[:2] == ("admin", "apply")), **options
        )


def prepare(x):
    x.deliver("area", "area.toml", SETTINGS.replace("price_per_mwh = 500", "price_per_mwh = 5"))
    x.deliver(
        "scheduler",
        "transmission.m",
        TWO_BUSES.replace("0.01 40 0", "0.5 40 0").replace("2 1 5 1", "2 1 60 1"),
    )
    loads = (f"{iso(x.at(n))},{1 if n % 96 in range(40, 48) else 0.4}\n" for n in range(-2, 130))
    x.deliver("scheduler", "profiles.csv", "time,load\n" + "".join(loads))


def check():
    x, lost = Limited([battery("a", 1, 2, 1)], prepare=prepare), []
    for period in range(3):
        x.read()
        x.wait_for_summary()
        cycle = x.gate(period)
        x.verdict(cycle)
        if not x.on_summary(cycle):
            lost.append(cycle)
    said = [
        it.split("alarms: ")[-1] for it in x.log("scheduler").splitlines() if "could not use" in it
    ]
    return (
        not lost,
        f"the area had a full summary at each of 3 gates, and was on fallback in cycles {lost}. {said[-1:]} Its /health: {x.health('area')}",
    )


main(check)
