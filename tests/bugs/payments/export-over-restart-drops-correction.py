"""Of two rows with one date, the higher revision stands (docs/statements.md).

A feed of means sends a wrong one. The area is stopped for a new export of its whole folder, in which that mean, still
the latest, is right. With --control the export leaves the unchanged network file alone.
"""

import signal
import time

from harness import CONTROL, iso, main, until
from harness.books import Paid
from harness.formats import meter_text


def check():
    site = Paid()
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1)
    time.sleep(5)
    site.send_rows([(site.at(1), 1.9, 0)])
    before, line = site.view("t").status.incarnation, lambda: site.statement()[0]
    site.stop("area", how=signal.SIGTERM)
    for name in ["area.toml", "devices.csv", "profiles.csv"] + ["network.m"] * (not CONTROL):
        site.deliver("area", name, site.held("area", name))
    site.deliver("area", "meter.csv", meter_text(iso(site.at(1)), f"{right:.6f}", 0))
    site.start("area")
    site.expect("its start", lambda: site.view("t").status.incarnation > before)
    holds = until(lambda: float(line()["payment"] or 0), 15, 1)
    return bool(holds), (
        f"{right:.3f} MW was delivered last. The statement has {line()['metered_mw']} MW, paid"
        f" {line()['payment']}, the fallback is {site.view('t').status.fallback.p_mw:.3f} MW, and"
        f" refused is {site.status('area')['refused']}"
    )


main(check)
