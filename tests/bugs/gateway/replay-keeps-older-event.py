"""After a failover, the second source replays its queue of events. The gateway takes the older of two, and rejects the newer.

The breaker closed and tripped again, and an interrogation has confirmed that it is open. Then the first source dies.
The second sends both events in order, with their true times, and takes 8 s to answer an interrogation.
In `--control` it is as slow, but has no queue.
"""

import time

from harness.room import Gateway, Room
from harness.script import CONTROL, main, say


def check():
    room = Room()
    source = room.source()
    gateway = Gateway(
        room, "gateway", "t", "t", source, {10: ("breaker", "bus:2-3", False)}, doors=2
    )
    room.start("t")
    room.run_first_period(gateway)
    time.sleep(max(0, source.interrogations[-1] + 48 - time.monotonic()))
    events, count = [], len(source.interrogations)
    for state in True, False:
        events.append((state, room.now()))
        source.set(10, state, at=events[-1][1])
        time.sleep(1)
    room.expect("the next interrogation", lambda: len(source.interrogations) > count)
    room.expect("outputs without the hydro plant", lambda: (gateway.given() or 0).real > 0.5)
    answer = source.answer

    def replay_and_answer(wire, message):
        source.answer = answer
        for state, at in [] if CONTROL else events:
            source.values[10] = state, 0
            source.report(wire, 10, 3, at)
        wire.acknowledge()
        time.sleep(8)
        answer(wire, message)

    source.answer = replay_and_answer
    source.mend(gateway.door)  # It closes the connection.
    seconds, worst, flags = gateway.watch(15)
    say("connected to the second address:", [it.port for it in source.wires] == gateway.doors[1:])
    if seconds > 1:
        return (
            False,
            f"the area was told of a closed breaker, and valid outputs loaded the line to {worst:.0%} for {seconds:.1f} s ({flags})",
        )
    return True, "the breaker stayed open in the area"


main(check)
