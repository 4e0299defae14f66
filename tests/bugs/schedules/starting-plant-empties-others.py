"""A plant "stays on its plan unless moving pays, or a limit or the balance needs it".

Three plants have plans and a `response`. The second is starting, so it is held to a plan under its `Pmin` and can give
nothing more. The first may trip, and the third has room for all of that. No line is near its rating.
With `--control` the starting plant has no `response`.
"""

from harness.played import Played, bus, grid, line, plant
from harness.script import CONTROL, main
from harness.secure_exchange import case_text, series

CASE = grid(
    [bus(1, kind=3), bus(2, 250)],
    [plant(1, 200), plant(2, 200, least_mw=80), plant(2, 400)],
    [line(1, 2, 0.02, 300)] * 2,
    [20, 40, 90],
)
UNITS = f"""generator,response,plan_profile,price_up,price_down
1,1,first,30,-15
2,{"" if CONTROL else 1},second,50,-30
3,1,third,100,-25
"""
SHARES = dict(load=1, first=0.75, second=0.2, third=0.15)


def check():
    x = Played()
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "profiles.csv": x.profiles(**{name: [it] * 8 for name, it in SHARES.items()}),
            "units.csv": UNITS,
            "contingencies.csv": "contingency,element,row\nfirst,generator,1\n",
        }
    )
    files = x.schedule()
    given = series(files, "generators", "p_mw")[0]
    return (
        abs(given[0] - 150) < 5 and not files["security"]["unsecured"],
        f"plans of 150, 40 and 60 MW became {given.round(1)}, for {files['costs']['cost']:.0f} in an hour; {files['ending']}, alarms: {files['alarms']}",
    )


main(check)
