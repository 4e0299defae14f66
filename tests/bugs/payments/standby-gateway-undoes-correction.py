"""A period that is sent whole replaces a gateway's wrong samples, and stays mended (docs/statements.md).

Two machines run `flexgate areas --peer`, each with a gateway. The source's meter is stuck at the plan in a passed
period. The link between the machines is down until the operator has sent that period whole, to both copies.
With `--handover` there is no fault: the standby's gateway has no `peers`, and the area is then handed over.
`--control` has neither the cut nor the handover. `--real-clock` waits out the period.
"""

import sys
import time

from harness import CONTROL, TOP, Stuck, iso, main, say, until
from harness.gateway_pair import Pair
from harness.room import CHARGE, METER_P, METER_Q

IS_CUT = "--handover" not in sys.argv


def check():
    room = Pair({10: ("breaker", "bus:2-3", False)}, "meter_every_s = 2")
    room.run_first_period(room.a, room.b)
    source, copies, config = room.scada, ["a/t", "b/t"], TOP / "gateway-b/config.toml"
    if not IS_CUT:
        room.stop("gateway-b")
        config.write_text(config.read_text().replace("peers =", "# peers ="))
        room.start("gateway-b")

    def line():
        (it,) = room.admin.statement(iso(room.first), iso(room.first + 1))
        return round(it.metered.p_mw, 3), it.payment

    source.set(METER_P, 2.5)
    if "--real-clock" not in sys.argv:
        room.stop("gateway-b")  # With no active copy in reach, it would miss the leap.
        room.jump_to(room.first + 880)
        room.start("gateway-b")
        time.sleep(4)
        for address, value in (METER_P, 2.5), (METER_Q, 0.0), (CHARGE, 20.0), (10, False):
            source.set(address, value)
    if IS_CUT and not CONTROL:
        room.links.cut("a", "b")
    time.sleep(room.first + 905 - room.now())
    wrong = line()
    text = "".join(
        f"{iso(it)},1.9,0\n" for it in (room.first + 1, room.first + 900, int(room.now() + 1))
    )
    for copy in copies:
        room.deliver(copy, "meter.csv", "time,p_mw,q_mvar\n" + text)
    if not until(lambda: line()[0] == 1.9, 15):
        raise Stuck(f"the correction was not taken: {line()}")
    mended = line()
    say("(MW, payment) as sampled:", wrong, "and as corrected:", mended)
    time.sleep(3)
    if IS_CUT:
        room.links.heal(reset=True)
    elif not CONTROL:
        room.flexgate("handover", "a")
    until(lambda: line() != mended, 15)
    time.sleep(2)
    return line() == mended, f"the corrected (MW, payment) of {mended} is now {line()}"


main(check)
