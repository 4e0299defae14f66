"""A pool machine's disk hangs, and a forecast then makes the rows unsafe. The area says to hold; `GET /events` must too.

The batteries give 1.07 MW for a factory of 3 MW. The new forecast has the site feed in 1.5 MW, so those rows load the line to 128%.
`--control` has no hang. `--standby` has a second, healthy machine. It needs the right to mount, and `fsfreeze`.
"""

import json
import subprocess
import sys
import threading
import time

from harness import CLEANUP, CONTROL, TOP, http, main, mounts, say, until
from harness.line_pool import LinePool
from harness.pool import Follower
from harness.pooled import put


def check():
    x = LinePool(
        2 if "--standby" in sys.argv else 1,
        {0: 3.0},
        lambda x: [mounts.Disk(it) for it in x.machines],
    )
    active = x.own()["active"]
    via = next((it for it in x.machines if it != active), active)
    if not CONTROL:
        CLEANUP.callback(subprocess.run, ["fsfreeze", "--unfreeze", TOP / active])
        subprocess.run(["fsfreeze", "--freeze", TOP / active], check=True)
    x.plant.load[0] = -1.5
    send = lambda: say(put(x, via, "t", "profiles.csv", x.forecast()))
    threading.Thread(target=send, daemon=True).start()
    served = lambda: json.loads(http(x.api[via], "/areas/t/schedule", x.key)[1])["outputs"]
    is_safe = lambda: x.loading() < 1.001
    x.expect("the area to act on it", lambda: is_safe() or not served())
    holds = until(is_safe, 45)
    late = Follower(x)
    time.sleep(5)
    return bool(holds), (
        f"the stream's rows are {x.told()} (lost: {x.follower.lost}), which load the line to {x.loading():.0%};"
        f" a new reader gets {len(late.rows.get('t', []))} rows; GET /areas/t/schedule has {served()[:1]}"
    )


main(check)
