"""An area that holds its exchange, as it is told to while it has no outputs, must follow schedules again.

A load draws 1 MW and a solar park could give 1.5 MW. Both are exactly as forecast. An order curtails the park
until the area imports 0.8 MW. The scheduler is then down for one gate, so a period begins with no rows, and the
plant holds the exchange, as docs/area.md says. The meter is true. The control's scheduler stays up.
"""

import time

from harness import iso, yard
from harness.formats import meter_text
from harness.plant import flow
from harness.script import CONTROL, Stuck, main, say

DEVICES = "id,bus,kind,p_mw,q_mvar,profile\nfactory,2,load,1,0,factory\npark,2,solar,3,0.3,half\n"


def check():
    def prepare(x):
        x.deliver("area", "devices.csv", DEVICES)
        span = f"{iso(x.at(0))},{iso(x.at(8))}"
        x.deliver("scheduler", "orders.csv", f"area,from,until,min_mw,max_mw\nt,{span},0.8,\n")

    park = [complex(1.5)]

    def read_meter(x):
        """The park follows the running period's row. With none, it stays where it holds the exchange."""
        park[0] = x.orders(x.plant.period()).get("park", park[0])
        made = flow(1 - park[0])[0]
        at = iso(round(x.now(), 3))
        x.deliver("area", "meter.csv", meter_text(at, f"{made.real:.6f}", f"{made.imag:.6f}"))

    yard.Site.read_meter, yard.Site.read_charge = read_meter, lambda x: None
    x = yard.site([], prepare=prepare)
    x.pass_gate(0)
    x.go_to(0, 3)
    x.read()
    if park[0].real > 0.25:
        raise Stuck(f"the park gives {park[0]}")
    if CONTROL:
        x.pass_gate(1)
    else:
        x.wait_for_summary()
        x.stop("scheduler")
    x.go_to(1, 2)
    x.read()
    time.sleep(3)
    x.go_to(1, 3)
    x.read()
    time.sleep(2)
    if not CONTROL:
        x.start("scheduler")
    x.expect("the next cycle", lambda: x.cycle().number >= 3)
    verdicts = []
    for period in (2, 3, 4):
        x.wait_for_summary()
        cycle = x.gate(period)
        verdicts.append(x.verdict(cycle))
        x.go_to(period, 3)
        x.read()
        say(period, verdicts[-1], x.orders(period), x.results("t")[cycle].detail)
    return verdicts[-1] == "passed", f"the three cycles after it were {verdicts}"


main(check)
