"""A variant of new-tie-withdraws-outputs. No fault: a pair gets a new tie in its configs, the standby first, ahead of `add-tie`.

Each copy is restarted by SIGTERM in turn, and the standby takes over meanwhile. With `--control` they only restart.
"""

import signal
import time

from harness import CONTROL, TOP, main, until
from harness.room import pair_with_breaker


def check():
    room, _, *gateways = pair_with_breaker()
    for copy in "spare", "t":
        file = TOP / copy / "config.toml"
        if not CONTROL:
            file.write_text('ties = [{ tie = "shed", branch = "bus:2-4" }]\n' + file.read_text())
        room.stop(copy, how=signal.SIGTERM)
        if copy == "t":
            room.expect("the takeover", lambda: (gateways[1].shown("incarnation") or 0) > 1)
        room.start(copy)
        time.sleep(8)
    has = until(lambda: any(it.given() is not None for it in gateways), 20)
    causes = [room.status(it).get("uncertified") for it in ("t", "spare")]
    return bool(has), f"valid outputs: {bool(has)}; {causes}"


main(check)
