"""A gap in a statement is mended by sending its rows again, in a file that ends with a current reading.

The registry loses a reading to `force-join`. The area is restarted, as the manual says, and the row is sent again.
The control sends it a watt higher.
"""

import time

from harness import CONTROL, Stuck, main
from harness.books import Paid


def check():
    site = Paid()
    p, q = site.asked(site.pass_gate(0))
    site.read()
    site.pass_gate(1)
    site.go_to(1)
    site.read_charge()
    site.gate(2)
    site.go_to(2)
    site.send_rows([(site.at(2), p, q)])
    time.sleep(1)
    site.stop(3)
    site.send_rows([(site.at(1), p, q), (site.now(), p, q)])
    before = site.expect("the late row", lambda: site.statement()[0]["payment"])
    site.send_rows([(site.now(), p, q)])
    time.sleep(1)
    site.stop(1, 2, "area")
    site.wipe(2)
    site.start(2, 3)
    time.sleep(3)
    site.flexgate("admin", "force-join", site.address(3), "--note", "two machines are lost")
    site.expect("service", lambda: site.ping(2).serving and site.ping(3).serving)
    incarnation = site.view("t").status.incarnation
    site.start("area")
    site.expect("its start", lambda: site.view("t").status.incarnation > incarnation)
    time.sleep(2)
    if site.statement()[0]["payment"] not in ("", before):
        raise Stuck("the period has another result")
    status, _ = site.send_rows([(site.at(1), p + 1e-6 * CONTROL, q), (site.now(), p, q)])
    time.sleep(5)
    after = site.statement()[0]["payment"]
    return bool(after), f"period 0 paid {before}. Its row got {status} again, and it pays '{after}'"


main(check)
