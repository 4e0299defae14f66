"""The active machine's disk turns read-only (`--full`: fills up), and a list of outages is then `PUT`, and sent again on each 503.

The healthy standby must take over, as it does within 6 s if no list comes (`--control`).
`--numbered` gives the list a revision, so the standby has it. It needs the right to mount.
"""

import subprocess
import sys
import time

from harness import CONTROL, TOP, main, mounts, say, until
from harness.line_pool import LinePool
from harness.pooled import put


def check():
    x = LinePool(2, {0: 3.0}, lambda x: [mounts.Disk(it) for it in x.machines])
    active = x.own()["active"]
    other = next(it for it in x.machines if it != active)
    time.sleep(3)
    if "--full" in sys.argv:
        mounts.fill(TOP / active)
    else:
        subprocess.run(["mount", "-o", "remount,abort", TOP / active], check=True)

    is_plain = "--numbered" not in sys.argv
    send = lambda: say(
        put(x, other, "t", "outages.csv" if is_plain else "outages@5.csv", "id\nx\n")
    )
    if not CONTROL:
        send()

    def has_moved():
        if is_plain and not CONTROL:
            send()
        return x.own(other)["active"] == other and x.has_summary("t") and x.told()

    holds = until(has_moved, 90 if is_plain else 35, 5)
    own = x.own(other)
    return bool(holds), (
        f"it runs on {own['active']} (the bad disk is {active}'s), has_standby {own['has_standby']}, summary {x.has_summary('t')},"
        f" rows {x.told()}, line at {x.loading(() if CONTROL else {'x'}):.0%}; {other} says {x.status(f'{other}/t')['refused']}"
    )


main(check)
