"""CHANGELOG, step 4: until it is upgraded, "an area with a standby doesn't renew its certificate".

A pair of 0.4.0 is due, and is rightly refused every 25 s. Then the standby is down for a minute, as for a reboot.
With `--control` it stays up. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import os
import shutil
import signal

from harness import CONTROL, TOP, expect, main, say, until
from harness.keyring_steps import DAY_S, certify, key_of, pair, rotate_replicas
from harness.last_release import last_release
from harness.releases import Aged


def check():
    os.environ["OLD_FLEXGATE"] = last_release()
    x = Aged(with_ties=False)
    certify(x, "a001", "area:a001", 182.5 - 40 / DAY_S)
    first = key_of(x, "a001")
    shutil.copytree(TOP / "a001", TOP / "spare")
    pair("a001", "spare")
    x.go_live()
    x.await_summaries()
    x.start("spare")
    is_paired = lambda: x.status_of("a001").has_standby
    x.expect("the pair", is_paired)
    x.upgrade_northmark()
    rotate_replicas(x)
    expect("the refusal", lambda: "upgrade both copies" in x.log("a001"), 80)
    if not CONTROL:
        x.stop("spare", how=signal.SIGTERM)
    has_renewed = until(lambda: key_of(x, "a001") != first, 60)
    say("renewed:", bool(has_renewed))
    if not CONTROL:
        x.launch("spare", x.old)
    x.deliver("a001", "outages.csv", "id\n")
    if until(lambda: (TOP / "spare/input/outages.csv").exists() and is_paired(), 40):
        return True, "the standby is kept up to date"
    return False, (
        f"the active copy renewed, and the standby gets no delivery any more: {x.status('spare').get('waiting')}; "
        f"{x.log('spare').splitlines()[-2:]}"
    )


main(check)
