"""`explain` says why an area was moved, and names a binding rating whose relief is worth enough.

A load pocket needs 110 MW over a line of 100 MVA. The area there gives the last 10 MW, at 30 a MWh, since the pocket's
own plants cost 90 and stand at 0 MW. Nothing but the line calls for that move: a second cycle, with a larger
rating, leaves the area on its plan. The idle plants have 2,000 MW, and with `--control` 20.
"""

from harness.played import Played, bus, grid, line, plant, steady
from harness.script import CONTROL, Stuck, main
from harness.secure_exchange import case_text


def case(rating):
    plants = [plant(1, 200), plant(2, 20 if CONTROL else 2000)]
    return case_text(
        grid([bus(1, kind=3), bus(2, 50)], plants, [line(1, 2, 0.02, rating)], [20, 90])
    )


def check():
    x = Played()
    x.add("a", (60, 0), price=30)
    x.begin({"transmission.m": case(100), "interfaces.csv": "area,bus\na,2\n"})
    setpoints = []
    for rating in 100, 150:
        x.give("transmission.m", case(rating))
        x.submit("a", steady(60, less=20, more=5))
        setpoints.append(x.setpoints("a", x.schedule()["cycle"])[0].real)
    if abs(setpoints[0] - 50) > 1 or abs(setpoints[1] - 60) > 0.1:
        raise Stuck(f"the setpoints were {setpoints}")
    said = x.run("explain", "a", "--cycle", 1, "--config", "flexgate.toml")[1]
    cause = [it.strip() for it in said.splitlines() if it.startswith("    ")][:1]
    return (
        "branch 1" in said,
        f"the line alone moves the area from {setpoints[1]:.1f} to {setpoints[0]:.1f} MW, and explain says: {cause}",
    )


main(check)
