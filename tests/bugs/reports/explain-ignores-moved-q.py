"""`explain` says why an area was moved off its plan.

A bus would sag under its limit, so the schedule has the area there give reactive power, for which it is paid.
With `--control` the area has only active power to give.
"""

from harness.played import Played, bus, grid, line, plant
from harness.script import CONTROL, Stuck, main
from harness.secure_exchange import case_text

CASE = grid([bus(1, kind=3), bus(2, 40, 45)], [plant(1, 400)], [line(1, 2, 0.2, 300)], [20])
BOX = (0, 60, -0.01, 0.01) if CONTROL else (59.99, 60.01, -30, 30)


def check():
    x = Played()
    x.add("a", (60, 0), price=80)
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\na,2\n"})
    x.submit("a", [dict(plan=(60, 0), box=BOX)] * 4)
    move = x.setpoints("a", x.schedule()["cycle"])[0] - 60
    if abs(move) < 2:
        raise Stuck(f"the area moved by {move}")
    said = x.run("explain", "a", "--config", "flexgate.toml")[1]
    lines = [it for it in said.splitlines() if "its plan" in it]
    return (
        "left a on its plan" not in said,
        f"the area is moved by {move.real:.1f} MW and {move.imag:.1f} Mvar, and explain says {lines}",
    )


main(check)
