"""With `clock.lead_s = 1200`, a period whose schedule passed must have outputs while it runs."""

import time

from harness import CONTROL, main, say, until
from harness.one_area import Site
from harness.plant import battery


def check():
    lead = 840 if CONTROL else 1200
    x = Site(
        [battery("a", 2, 4, 3)],
        load={n: 3.0 for n in range(4)},
        clock=f"lead_s = {lead}",
        lead=lead,
    )
    if until(lambda: x.running["scheduler"].poll(), 1):
        return True, "the scheduler refuses this lead"
    x.pass_gate(0)
    bare, worst = 0, 0.0
    looks = [(x.at(0, 0.5), 0), (x.at(0, 7), 0), (x.at(0, 13), 0), (x.at(1, 0.5), 1)]
    gates = [(x.at(n) - lead, n) for n in (1, 2) if x.at(n) - lead < looks[-1][0]]
    for at, period in sorted(looks + gates):
        is_gate = (at, period) in gates
        x.go_to(0, (at - x.at(0) - 25 * is_gate) / 60)
        if is_gate:
            x.read()
            x.pass_gate(period)
            continue
        time.sleep(0.3)
        say(
            f"running.csv {x.table('running.csv')}, now.csv {x.table('now.csv')}, line at {x.loading():.0%}"
        )
        bare, worst = bare + (not x.orders(period)), max(worst, x.loading())
    alarm = "an" if x.status("area")["alarm"] else "no"
    return not bare, (
        f"every result passed, and at {bare} of {len(looks)} looks neither now.csv nor running.csv "
        f"had the running period; line up to {worst:.0%}, {alarm} alarm"
    )


main(check)
