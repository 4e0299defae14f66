"""The outputs that a gateway shows as valid keep every limit.

A solar plant of 6 MW is added to `devices.csv` while the gateway runs. It has no output point, so the control room never hears
that it must be turned down, and it gives all that it has. With `--control` no plant is added.
"""

import time

from harness import CONTROL, main
from harness.room import DEVICES, Gateway, Room


def check():
    room = Room(devices=DEVICES.replace("hydro,3,load,-1", "hydro,3,load,0"))
    source = room.source()
    gateway = Gateway(room, "gateway", "t", "t", source, {})

    def go_to(second):
        room.jump_to(room.first + second)
        time.sleep(3)
        for address, (value, _) in source.values.items():
            source.set(address, value)
        time.sleep(3)

    room.start("t")
    room.run_first_period(gateway)
    if not CONTROL:
        room.deliver(
            "t",
            "devices.csv",
            DEVICES.replace("hydro,3,load,-1", "hydro,3,load,0") + "roofs,2,solar,6,0.3,,,,\n",
        )
    room.wait_for_summaries()
    go_to(600)
    room.wait_for_summaries()
    cycle = room.gate()
    room.expect("a result", lambda: room.results("t").get(cycle))
    go_to(905)
    seconds, worst, flags = gateway.watch(5, has_hydro=0 if CONTROL else 6)
    return (
        seconds < 1,
        f"valid outputs overloaded the line for {seconds:.0f} s of 5, to {worst:.0%}; {flags}; /health {room.health('gateway')}",
    )


main(check)
