"""An order that has no effect is refused, or raises an alarm that names its area.

The area is retired, but `interfaces.csv` still lists it. With `--control` it is only on fallback.
"""

from harness import CONTROL, main
from harness.played import Played, bus, grid, line, plant, steady
from harness.secure_exchange import NAME, case_text

CASE = grid([bus(1, kind=3), bus(2, 100)], [plant(1, 900)], [line(1, 2, 0.01, 900)], [40])


def check():
    x = Played()
    for area in ["east", "west"]:
        x.add(area, (10, 0))
    x.begin({"transmission.m": case_text(CASE), "interfaces.csv": "area,bus\neast,2\nwest,2\n"})
    x.submit("east", steady(10))
    if not CONTROL:
        x.flexgate("admin", "retire", "west", "--note", "closed")
    orders = "area,from,until,min_mw,max_mw\nwest,,,,5\n"
    answer = lambda: (it := x.put(NAME, "orders.csv", orders, 60))[0] not in (None, 202) and it
    status, said = x.expect("an answer", answer)
    told = [said, *x.schedule()["alarms"]]
    is_told = any("west" in it and "order" in it for it in told)
    return is_told, f"the order got {status}, and the answer and the alarms are {told}"


main(check)
