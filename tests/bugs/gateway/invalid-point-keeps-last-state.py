"""A breaker's point turns invalid, and stays so. An hour later the area still certifies on its last good state.

The source and the master are c104. The breaker trips once the point is invalid, and the source shows it open, with
the flag. A state that nobody has vouched for in 12 times `max_age_s` must not give valid outputs that overload the line.
--control: the point stays valid.
"""

import time

from harness import CONTROL, PERIOD_S, main, records, say, until
from harness.peers import RealMaster, RealSource
from harness.room import BREAKER, Gateway, Room


def check():
    room = Room()
    source = RealSource(room.now)
    room.start("t")
    gateway = Gateway(room, "gateway", "t", "t", source, BREAKER, "interrogate_every_s = 2")
    RealMaster(gateway)
    room.run_first_period(gateway)
    source.set(10, True, is_good=CONTROL)
    time.sleep(1)
    source.set(10, False, is_good=CONTROL)
    for period in range(1, 5):
        room.jump_to(room.first + PERIOD_S * period - 300)
        time.sleep(5)
        is_certified = bool(until(lambda: room.has_summary("t"), 5))
        cycle = room.gate()
        result = room.expect("a result", lambda: room.results("t").get(cycle))
        room.jump_to(room.first + PERIOD_S * period + 2)
        time.sleep(3)
        say(f"period {period}: certified {is_certified}, {records.Verdict.Name(result.verdict)}")
    seconds, worst, flags = gateway.watch(5)
    return not seconds, (
        f"after an hour, valid outputs overload the line for {seconds:.0f} of 5 s ({worst:.0%}); {flags};"
        f" the registry has the alarms {room.admin.alarms()}"
    )


main(check)
