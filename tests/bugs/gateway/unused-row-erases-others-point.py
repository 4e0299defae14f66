"""When no gateway vouches for a point, its last good state counts.

Two gateways share out one list of points, so the second has the hydro plant's breaker with `used` at 0.
That breaker opens, and the first gateway is then killed. With `--control` the second's file lacks that row.
"""

import time

from harness.room import BREAKER, Gateway, Room
from harness.script import CONTROL, TOP, main


def check():
    room = Room()
    source = room.source()
    room.start("t")
    first = Gateway(room, "gateway", "t", "t", source, BREAKER)
    second = Gateway(room, "gateway-b", "t", "t", source, {11: ("breaker", "bus:2-4", True)})
    room.stop("gateway-b")
    if not CONTROL:
        file = TOP / "gateway-b/points.csv"
        lines = [it for it in file.read_text().splitlines() if "bus:2-3" not in it]
        spare = "," * (lines[0].count(",") - 6)
        file.write_text("\n".join([*lines, f"t,breaker,bus:2-3,{source.STATION},10,,0{spare}\n"]))
    room.start("gateway-b")
    source.set(10, False)
    room.expect("the opening", lambda: room.switched("t").get("bus:2-3") == "0")
    room.run_first_period(first, second)
    room.stop("gateway")
    time.sleep(25)
    seconds, worst, flags = second.watch(22)
    return seconds < 1, (
        f"valid outputs loaded the line to {worst:.0%} for {seconds:.0f} s ({flags}),"
        f" with the points {room.switched('t')}"
    )


main(check)
