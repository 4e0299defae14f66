"""Everything that earlier releases stored still opens, and `restore` names only real damage.

0.4.0, with object stores, gets a new case and is backed up. This release restores that backup.
--control: no case comes. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import os
import time

from harness import CONTROL, main
from harness.api import calls
from harness.last_release import last_release
from harness.old_history import Folder, horizon, set_stores
from harness.releases import Aged


def check():
    os.environ["OLD_FLEXGATE"] = last_release()
    x = Aged(with_ties=False, prepare=lambda it: set_stores(it, [Folder("a"), Folder("b")]))
    x.go_live()
    for _ in range(8):
        x.play_cycle()
    x.expect("the horizon", lambda: horizon(x) >= 5)
    time.sleep(5)
    if not CONTROL:
        version = lambda: x.ask("ReadInputs", calls.ReadInputsRequest()).version
        before, case = version(), (x.fleet / "transmission.m").read_text()
        x.deliver("scheduler-1", "transmission.m", case + "% The next month's case.\n")
        x.expect("the delivery", lambda: version() > before)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    assert "is lost" not in x.run("admin", "restore", "backup", "by-old")[1]
    x.upgrade_northmark()
    code, said = x.run("admin", "restore", "backup", "by-new")
    return not code and "is lost" not in said, said.splitlines()[-1]


main(check)
