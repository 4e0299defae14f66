"""W7: outputs turn invalid when the area withdraws them. The master is c104.

The gateway logs into a pipe, whose collector hangs. The meter's point is invalid for a moment, which is worth a line.
Then a list opens the hydro plant's branch, and the area replaces its rows. --control: the collector goes on reading.
"""

import time

import c104
from harness import CONTROL, TOP, main
from harness.peers import OPEN, LogPipe, RealMaster, RealSource, overloads
from harness.room import METER_Q, Gateway, Room


def check():
    room = Room()
    source = RealSource(room.now)
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, {})
    room.stop("gateway")
    (TOP / "gateway/log").unlink()
    log = LogPipe(TOP / "gateway/log")
    room.start("gateway")
    master = RealMaster(gateway)
    room.run_first_period(gateway)
    if not CONTROL:
        log.stall()
    source.set(METER_Q, 0.0, is_good=False)
    time.sleep(1)
    source.set(METER_Q, 0.0)
    room.ack("t", room.deliver("t", "switching.csv", OPEN))
    began = time.monotonic()
    while (
        time.monotonic() < began + 60
        and master.link.state == c104.ConnectionState.OPEN
        and overloads(gateway.given())
    ):
        time.sleep(0.05)
    seconds = time.monotonic() - began
    return seconds < 4, f"the replaced rows stayed valid, with the link up, for {seconds:.0f} s"


main(check)
