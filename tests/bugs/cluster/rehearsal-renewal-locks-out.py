"""O6: a rehearsal is a separate cluster, and its clients need only `rehearsal = true`. K6.

A console is lent to a rehearsal, and its certificate falls due meanwhile. Then it goes back to the live cluster.
--control: it is not due until it is back.
"""

import time

from harness import CONTROL, TOP, free_port, main
from harness.bare import Bare
from harness.keyring_steps import certify, key_of
from harness.rehearsal import start_rehearsal


def check():
    x = Bare()
    x.configure("console", f'state = "state"\nlisten = "127.0.0.1:{free_port()}"\n', "viewer:desk")
    x.flexgate("admin", "back-up", x.state(1), "backup")
    spare = start_rehearsal(x)
    config = TOP / "console/config.toml"
    live = config.read_text()
    x.point("console", list(spare.values()))
    config.write_text(config.read_text() + "rehearsal = true\n")
    status = lambda: x.flexgate("status", "--config", config, check=False)
    x.expect("the rehearsal", lambda: "Cluster rehearsal" in status().stdout)
    x.expect("its leader", lambda: status().returncode == 0)
    if CONTROL:
        config.write_text(live)
    time.sleep(3)
    certify(x, "console", "viewer:desk", 183)
    first = key_of(x, "console")
    x.start("console")
    has_renewed = lambda: key_of(x, "console") != first
    x.expect("its try", lambda: has_renewed() or "a rehearsal renews no" in x.log("console"))
    x.stop("console", 11, 12, 13)
    config.write_text(live)
    x.start("console")
    time.sleep(30)  # Longer than between its tries to renew.
    x.expect("the renewal", has_renewed)
    got = status()
    return got.returncode == 0, f"back at the live cluster: {got.stderr or 'it is served'}"


main(check)
