"""An area that missed a move has no summary until every point has had a good state since.

Two gateways read one breaker each. The hydro plant's opens, and its point turns invalid. The machine then comes back with no `state`.
The second's points file has always had that breaker with `used` at 0, or with `--unrelated` one that nobody has ever read.
With `--control` it has no such row.
"""

import sys
import time

from harness.iec104 import INVALID
from harness.room import BREAKER, Gateway, Room
from harness.script import CONTROL, TOP, main
from harness.waiting import until


def check():
    room = Room()
    source = room.source()
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER)
    Gateway(room, "gateway-b", "t", "t", source, {11: ("breaker", "bus:2-4", True)})
    room.stop("gateway-b")
    if not CONTROL:
        file = TOP / "gateway-b/points.csv"
        lines = [it for it in file.read_text().splitlines() if "bus:2-3" not in it]
        spare = "," * (lines[0].count(",") - 6)
        name, address = ("bus:1-2", 12) if "--unrelated" in sys.argv else ("bus:2-3", 10)
        row = f"t,breaker,{name},{source.STATION},{address},,0{spare}\n"
        file.write_text("\n".join([*lines, row]))
    room.start("gateway-b")
    room.wait_for_summaries()
    source.set(10, False)
    room.expect("the opening", lambda: room.switched("t").get("bus:2-3") == "0")
    source.set(10, False, INVALID)
    room.wait_for_summaries()
    machine = ["t", "gateway", "gateway-b"]
    room.stop(*machine)
    room.wipe("t")
    room.start(*machine)
    room.expect("the return", lambda: (gateway.shown("incarnation") or 0) > 1)
    time.sleep(3)
    if not until(lambda: room.has_summary("t"), 15):
        return True, f"no summary: {room.status('t')['refused']}"
    room.run_first_period(gateway)
    seconds, worst, flags = gateway.watch(5)
    return seconds < 1, (
        f"it certified with the points {room.switched('t')}, and valid outputs"
        f" loaded the line to {worst:.0%} for {seconds:.0f} s ({flags})"
    )


main(check)
