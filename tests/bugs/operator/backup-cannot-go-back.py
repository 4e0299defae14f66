"""Step 1 of the upgrade, "Back up a replica", is done with the new program. Can it take you back?

It needs OLD_FLEXGATE. In the control the backup is made with 0.1.0.
"""

import os

from lib import CONTROL, FLEXGATE, Exchange, main

OLD = os.path.abspath(os.environ["OLD_FLEXGATE"])


def trial():
    x = Exchange(binary=OLD)
    x.go_live()
    x.cycle()
    x.healthy(1)
    code, text = x.run(
        "admin", "back-up", "r1/state", "backup", binary=OLD if CONTROL else FLEXGATE, quiet=False
    )
    if code or "0.1" in text:
        return True, "the new program refuses, or says that 0.1.0 can't read this backup"
    code, text = x.run("admin", "restore", "backup", "restored", quiet=False)
    if code == 0:
        return True, "0.1.0 restores the backup"
    return (
        False,
        "a backup of a 0.1.0 replica, made before the upgrade with exit 0, can't be restored by 0.1.0",
    )


main(trial)
