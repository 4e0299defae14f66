"""After a SCADA pair's switchover, the first server stays up as the passive one: it confirms STARTDT and refuses every interrogation.

The gateway never tries the second address. In `--control` the passive server closes its connections instead.
"""

import time

from harness.room import Gateway, Room
from harness.script import CONTROL, main, say
from harness.waiting import until


def check():
    room = Room()
    source = room.source()
    settings = "interrogate_every_s = 5\nmax_age_s = 15"
    gateway = Gateway(
        room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", True)}, settings, doors=2
    )
    room.start("t")
    room.wait_for_summaries()
    answer, report, refusals = source.answer, source.report, []

    def answer_if_active(wire, message):
        if wire.port != gateway.door:
            return answer(wire, message)
        refusals.append(time.monotonic())
        wire.close() if CONTROL else wire.send(100, 0x47, source.STATION, message[6:])

    source.answer = answer_if_active
    source.report = lambda wire, *rest: wire.port == gateway.door or report(wire, *rest)
    source.set(10, False)
    has_come = until(lambda: room.switched("t") == {"bus:2-3": "0"}, 75)
    say(room.health("gateway"))
    return (
        bool(has_come),
        f"after {len(refusals)} refused interrogations, the area has the open breaker as {room.switched('t')}",
    )


main(check)
