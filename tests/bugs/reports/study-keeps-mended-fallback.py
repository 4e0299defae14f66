"""`study` "solves the last cycle again with your edited inputs, and prints what changes".

An outage cuts an area's bus off, so the area is on fallback. The desk studies the same cycle with that outage
called off and an order for the area. It then delivers both edits for the next cycle, which is alike in all else.
With `--control` the outage is of one of two parallel lines, so the area was never on fallback.
"""

from harness.formats import rows
from harness.played import Played, bus, grid, line, plant, steady
from harness.script import CONTROL, TOP, Stuck, main
from harness.secure_exchange import case_text

CASE = grid(
    [bus(1, kind=3), bus(2, 50), bus(3)],
    [plant(1, 300)],
    [line(1, 2, 0.02, 200), line(1, 2, 0.02, 200), line(2, 3, 0.02, 100)],
    [20],
)
OUTAGES, ORDERS = "element,row,from,until\n", "area,from,until,min_mw,max_mw\n"
EDITS = {"outages.csv": OUTAGES, "orders.csv": ORDERS + "a,,,,15\n"}


def check():
    x = Played()
    x.add("a", (20, 0))
    x.begin(
        {
            "transmission.m": case_text(CASE),
            "interfaces.csv": "area,bus\na,3\n",
            "outages.csv": OUTAGES + f"branch,{2 if CONTROL else 3},,\n",
            "orders.csv": ORDERS,
        }
    )
    x.submit("a", steady(20, less=10, more=10))
    x.schedule()
    x.flexgate("study", "what-if", "--save")
    for name, text in EDITS.items():
        (TOP / "what-if/inputs" / name).write_text(text)
        x.give(name, text)
    said = x.run("study", "what-if")[1].partition("After:")[2]
    studied = float(rows(TOP / "what-if/after/areas.csv")[0]["setpoint_mw"])
    x.submit("a", steady(20, less=10, more=10))
    real = x.setpoints("a", x.schedule()["cycle"])[0].real
    if abs(real - 15) > 0.01:
        raise Stuck(f"the real cycle gave {real}")
    alarms = [it.strip() for it in said.splitlines() if "ALARM" in it]
    return (
        abs(studied - real) < 0.01,
        f"with the edits the study gives the area {studied:.2f} MW, and the real cycle {real:.2f}; the study says {alarms}",
    )


main(check)
