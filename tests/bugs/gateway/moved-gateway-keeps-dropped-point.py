"""A gateway whose folder has moved can't drop a point: its last state counts for good, with no flag.

Its name is its host's and its state folder's, so a new host name, as of a container, should do the same.
The network file has the branch open, and the point last said closed. `--control` doesn't move the folder.
With `--deleted` the row goes, where it otherwise gets a `used` of 0.
"""

import sys
import time

from harness.room import NETWORK, Gateway, Room
from harness.script import CONTROL, TOP, main


def check():
    room = Room()
    room.deliver("t", "network.m", NETWORK.replace("0 3 0 0 0 0 1", "0 3 0 0 0 0 0"))
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {10: ("breaker", "bus:2-3", True)})
    room.start("t")
    room.run_first_period(gateway)
    room.stop("gateway")
    points, config = TOP / "gateway/points.csv", TOP / "gateway/config.toml"
    lines = points.read_text().splitlines()
    lines = [it.rsplit(",", 1)[0] + ",0" if ",breaker," in it else it for it in lines]
    lines = [it for it in lines if ",breaker," not in it or "--deleted" not in sys.argv]
    points.write_text("\n".join([*lines, ""]))
    if not CONTROL:
        room.state("gateway").rename(TOP / "gateway/moved")
        config.write_text('state = "moved"\n' + config.read_text())
    room.start("gateway")
    time.sleep(33)
    room.deliver("t", "switching.csv", "branch,closed\n")
    time.sleep(4)
    seconds, worst, flags = gateway.watch(12)
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} ({flags})"
    room.expect("outputs", lambda: gateway.given() is not None)
    return True, "the files counted once the gateway ran without the point"


main(check)
