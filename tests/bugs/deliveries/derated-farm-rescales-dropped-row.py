"""docs/scheduler.md: a row that a rolling forecast lacks "comes from the highest earlier revision that has it", and is
restated only "if a new case and a new forecast have since restated a profile's unit".

Three wind farms of 100 MW share a profile. A new case derates one to 20 MW, and the other two keep their figures.
No unit changes. The next forecast, which has dropped the cycle's first row, has the wind at 0.3
from the second period on, where the last had 0.2 all day. With --control the farm keeps its rating.
"""

from harness import CONTROL
from harness.played import bus, grid, line, plant
from harness.script import main
from harness.secure_exchange import Exchange, case_text, state

FARMS_MW, FIRST, LATER = [100, 100], 0.2, 0.3


def case(third_mw, line_mva):
    wind = [plant(2, it) for it in [*FARMS_MW, third_mw]]
    buses = [bus(1, kind=3), bus(2, 300)]
    return case_text(
        grid(buses, [plant(1, 900), *wind], [line(1, 2, 0.01, line_mva)], [40, 0, 0, 0])
    )


def check():
    x = Exchange(periods=4, replicas=1)

    def forecast(first, wind):
        return "time,load,wind\n" + "".join(f"{x.at(n)},1,{wind}\n" for n in range(first, 130))

    x.begin(
        {
            "transmission.m": case(100, 500),
            "profiles.csv": forecast(0, FIRST),
            "units.csv": "generator,limit_profile\n2,wind\n3,wind\n4,wind\n",
        }
    )
    third_mw = 100 if CONTROL else 20
    x.give("transmission.m", case(third_mw, 501))
    x.give("profiles.csv", forecast(1, LATER))
    files = x.schedule()
    given = state(files)[1].real[:, 1:].sum(1).round(1)
    due = FIRST * (sum(FARMS_MW) + third_mw)
    return abs(given[0] - due) < 1, (
        f"the first period has {due:.1f} MW of wind, and the schedule counts on {given}; alarms: {files['alarms']}"
    )


main(check)
