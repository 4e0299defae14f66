"""With `battery_end_charge`, readings that differ by 0.005% of capacity in all must withdraw nothing.
--control leaves that setting out."""

import time

import lib

CAPACITY, HOLDS, STEP = 4, 1.2, 1e-5


def check(exchange):
    x = exchange(
        [lib.battery("a", 1, CAPACITY, HOLDS)],
        settings="" if lib.CONTROL else "battery_end_charge = 0.5",
    )
    first = x.view().status.last_version.number
    for step in range(1, 6):
        x.deliver(
            "charge.csv",
            f"time,id,mwh\n{lib.iso(x.now())},a,{HOLDS - CAPACITY * STEP * step:.6f}\n",
        )
        time.sleep(1)
        x.wait_for_summary()
    withdrawn = x.view().status.last_version.number - first
    return (
        withdrawn == 0,
        f"5 readings, each {STEP:.3%} of capacity below the last, withdrew the summary {withdrawn} times",
    )


lib.main(check)
