"""When a cut between two machines heals, a gateway delivers a breaker's state that it doesn't believe.

During the cut the breaker closes, the standby's gateway loses its source and knows it, and the
breaker opens again. `--control` leaves out the cut between the machines.
With `--lasting`, the open breaker's point also turns invalid, so that nothing mends the list.
"""

import sys
import time

from harness.gateway_pair import Pair
from harness.iec104 import INVALID
from harness.script import CONTROL, main


def check():
    pair = Pair({10: ("breaker", "bus:2-3", False)})
    pair.run_first_period(pair.a, pair.b)

    def move(is_closed):
        pair.scada.set(10, is_closed)
        pair.expect("the move", lambda: pair.switched("a/t") == {"bus:2-3": str(int(is_closed))})

    if not CONTROL:
        pair.links.cut("a", "b")
        pair.expect("the cut to show", lambda: pair.b.shown("online") == 0)
    move(True)
    time.sleep(1)
    pair.scada.cut(pair.b.door)
    for wire in [it for it in pair.scada.wires if it.port == pair.b.door]:
        wire.close()
    pair.expect("the loss to show", lambda: pair.b.shown("bad_input") == 1)
    move(False)
    if "--lasting" in sys.argv:
        pair.scada.set(10, False, INVALID)
    time.sleep(4)
    pair.wait_for_second(1.5)  # Just after the healthy gateway's repeat.
    pair.links.heal(reset=not CONTROL)
    seconds, worst, flags = pair.a.watch(25)
    if seconds > 1:
        return False, f"valid outputs loaded the line to {worst:.0%} for {seconds:.1f} s ({flags})"
    pair.expect("outputs", lambda: pair.a.given() is not None)
    return True, "the breaker stayed open in the area"


main(check)
