"""A new transmission.m that adds a generator beside identical units lifts their ramps into the next cycle.

Three like coal units at bus 1 may move 20 MW a period. Between two cycles the case gets one more
row at its end: a plant that is not yet in service. The control puts that row at bus 3 instead of bus 1.
With --busbar, the new case instead moves the units to a second busbar, behind a closed coupler.
"""

import sys

from harness import CONTROL, main, say
from harness.secure_exchange import Exchange, case_text, series

RAMP_MW, BUSBAR = 20, "--busbar" in sys.argv


def case(new_plant_at=None, coal_at=1):
    bus = [
        [n, kind, p, p / 5, 0, 0, 1, 1, 0, 400, 1, 1.05, 0.95]
        for n, kind, p in ((1, 3, 0), (2, 2, 0), (3, 1, 1000), (4, 1, 0))
    ]
    plants = (
        [(coal_at, 300, 1, 20)] * 3
        + [(2, 900, 1, 70)]
        + [(new_plant_at, 50, 0, 90)] * bool(new_plant_at)
    )
    lines = [[a, b, 0.001, 0.01, 0, 1500, 0, 0, 0, 0, 1] for a, b in ((1, 2), (1, 3), (2, 3))]
    return {
        "baseMVA": 100,
        "bus": bus,
        "gen": [[at, 0, 0, mw / 2, -mw / 2, 1, 100, on, mw, 0] for at, mw, on, _ in plants],
        "gencost": [[2, 0, 0, 3, 0.001, price, 0] for *_, price in plants],
        "branch": [*lines, [1, 4, 0, 0, 0, 1500, 0, 0, 0, 0, 1]],
    }


def units(*names):
    return "generator,ramp_mw\n" + "".join(f"{it},{RAMP_MW}\n" for it in names)


def check():
    x = Exchange()
    load = [0.3] + [0.8] * 120
    x.begin(
        {
            "transmission.m": case_text(case()),
            "profiles.csv": x.profiles(load=load),
            "units.csv": units(1, 2, 3),
        }
    )
    before = series(x.schedule(), "generators", "p_mw")[0, :3]
    new = case(coal_at=1 if CONTROL else 4) if BUSBAR else case(new_plant_at=3 if CONTROL else 1)
    # The case is refused on its own: "say again which generator is meant, with another row or name in units.csv".
    named = units(*(f"bus:{new['gen'][0][0]}#{n}" for n in (1, 2, 3)))
    both = {"transmission.m": case_text(new), "units.csv": named}
    for name, text in both.items():
        x.deliver("scheduler", name, text)
    x.expect(
        "both files to be in force",
        lambda: all(x.put("scheduler", *it, 30)[0] == 200 for it in both.items()),
    )
    second = x.schedule()
    after = series(second, "generators", "p_mw")[0, :3]
    step, stated = abs(after - before).max(), second["costs"]["ramp_excess_mw"]
    say("cycle 1, first period:", before.round(1), "cycle 2, first period:", after.round(1))
    say(
        "violations:",
        x.table("violations.csv"),
        "alarms:",
        second["alarms"],
        "health:",
        x.health("scheduler"),
    )
    return step <= RAMP_MW + 0.01, (
        f"units with a ramp of {RAMP_MW} MW move by {step:.1f} MW between two cycles; "
        f"the schedule is {second['ending']}, with ramp_excess_mw {stated} and {len(second['alarms'])} alarms"
    )


main(check)
