"""If an area's set can't keep an order, "the schedule misses it by the least energy that it can".

The desk orders three generated areas to hold an import, so `min_mw` and `max_mw` are equal. Each set comes near
its order but can't quite keep it. With `--control` each order has only its `min_mw`.
"""

from harness import ordered
from harness.script import CONTROL, main

HELD = {"a003": (5, 96, 0.95), "a005": (49, 61, 20.83), "a007": (0, 96, -0.96)}
ORDERS = {area: (*it, None if CONTROL else it[2]) for area, it in HELD.items()}

main(lambda: ordered.judge(ORDERS))
