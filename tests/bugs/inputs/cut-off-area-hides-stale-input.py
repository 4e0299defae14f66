"""The meter stops while no replica answers. In the control the replicas run."""

import time

from harness import CONTROL, Stuck, main, until
from harness.feeder import Feeder


def check():
    exchange = Feeder("max_age.meter_s = 6\n")
    health = lambda: exchange.health("area")[0]
    exchange.put_reading(0)
    if not until(lambda: health() == 200, 3):
        raise Stuck("it isn't healthy at first")
    if not CONTROL:
        exchange.stop(*exchange.members)
    began = time.monotonic()
    fails = until(lambda: health() == 503, 45)
    now = exchange.status("area")
    return fails, (
        f"{time.monotonic() - began:.0f} s after the last reading, with a limit of 6, /health is {health()}, "
        f"saved is {now['saved']} and uncertified is {now['uncertified']}"
    )


main(check)
