"""CHANGELOG: "A seller still reads its statements".

Under 0.4.0 a command renews an operator's certificate, and the operator sells its areas. Then all is upgraded.
With `--control` the certificate wasn't due. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import os

from harness import CONTROL, TOP, iso, main, until
from harness.keyring_steps import certify, key_of
from harness.last_release import last_release
from harness.releases import Aged


def check():
    os.environ["OLD_FLEXGATE"] = last_release()
    x = Aged(with_ties=False)
    x.configure("seller", "", "operator:op01")
    certify(x, "seller", "operator:op01", 100 if CONTROL else 200)
    first, own = key_of(x, "seller"), "--config=seller/config.toml"
    x.go_live()
    x.play_cycle()
    has_renewed = until(lambda: x.flexgate("status", own) and key_of(x, "seller") != first, 10)
    assert bool(has_renewed) != CONTROL
    for area in x.areas:
        x.flexgate("admin", "retire", area, "--note=sold")
        file = TOP / area / "application.toml"
        file.write_text(file.read_text().replace("op01", "buyer"))
        x.flexgate("admin", "enrol", file, "--operator=buyer")
    x.upgrade_northmark()
    span = "--from", iso(x.first_start), "--until", iso(x.first_start + 900)
    code, said = x.run("statement", *span, "--out=owed", own)
    return code == 0, said


main(check)
