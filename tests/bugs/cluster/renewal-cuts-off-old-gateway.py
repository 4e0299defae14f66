"""An area of 0.4.0 goes on working between steps 3 and 4 of the upgrade.

It has a gateway and no standby. Its certificate of a year falls due after the replicas were upgraded and rotated.
With `--control` it doesn't fall due. Set FLEXGATE_0_4 to the program of 7cef2689.
"""

import signal
import time

from harness import CONTROL, FLEXGATE, main, processes, say, unix, until
from harness.keyring_steps import DAY_S, certify, key_of, rotate_replicas
from harness.last_release import last_release
from harness.room import Gateway, Room


class Mixed(Room):
    def launch(self, who):
        super().launch(
            who, program=(last_release() if who in ("t", "gateway") else processes.FLEXGATE,)
        )


def check():
    processes.FLEXGATE = last_release()
    x = Mixed()
    certify(x, "t", "area:t", 100 if CONTROL else 182.5 - (x.first + 260 - time.time()) / DAY_S)
    first = key_of(x, "t")
    x.start("t")
    gateway = Gateway(x, "gateway", "t", "t", x.source(), {})
    x.run_first_period(gateway)

    processes.FLEXGATE = FLEXGATE
    for group in x.members, ["scheduler"]:
        x.stop(*group, how=signal.SIGTERM)
        x.start(*group)
    x.leader()
    rotate_replicas(x)
    assert key_of(x, "t") == first
    x.jump_to(x.first + 270)
    x.expect("valid outputs after step 3", lambda: gateway.given() is not None)
    if not CONTROL:
        until(lambda: key_of(x, "t") != first, 60)
    time.sleep(10)
    say("10 s later the master has", gateway.given(), "online =", gateway.shown("online"))
    x.stop("t", "gateway", how=signal.SIGTERM)
    x.start("t", "gateway")
    time.sleep(1)
    if until(lambda: gateway.given() is not None, 30):
        return True, "the control room still has the outputs"
    age = x.now() - unix(x.view("t").status.metered_at)
    return False, (
        f"since the renewal the control room has no outputs, even after a restart of both, and the "
        f"last meter reading is {age:.0f} s old: {x.log('gateway').splitlines()[-3:]}"
    )


main(check)
