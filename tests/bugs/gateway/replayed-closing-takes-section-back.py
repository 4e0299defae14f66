"""A tie's old closing, which a source replays from its event buffer, must not undo a later switch.

`t` feeds a village of 0.8 MW, and reports its tie in `ties.csv`. Its neighbour `u` has a point. While the link to
`u`'s source is down, the village goes to `u` and comes back, and `t` reports both switches with their true times.
The link returns. The source answers the interrogation first (off), and then sends its two buffered events with their
true tags, half a second apart, as on a slow line. --control: the source has no buffer.
"""

import time

from harness import CONTROL, Stuck, iso, main, until
from harness.iec104 import Source, spawn
from harness.room import DEVICES, Gateway, Room, loading

VILLAGE = DEVICES.replace("load,2.5", "load,1.7").replace(
    "hydro,3,load,-1,0,,,flat,true", "village,3,load,0.8,0,,,flat,"
)


class Buffering(Source):
    is_down, buffer = False, ()

    def attend(self, port, wire):
        wire.close() if self.is_down else super().attend(port, wire)

    def answer(self, wire, message):
        super().answer(wire, message)
        events, self.buffer = self.buffer, ()
        spawn(self.replay, wire, events)

    def replay(self, wire, events):
        for is_on, at in events:
            with self.lock:
                present, self.values[10] = self.values[10], (is_on, 0)
                self.report(wire, 10, 3, at)
                self.values[10] = present
            time.sleep(0.5)


def check():
    room = Room(("t", "u"), VILLAGE)
    source = Buffering(room.now)
    room.start("t", "u")
    settings = "interrogate_every_s = 2"
    own = Gateway(
        room, "gateway-t", "t", "t", room.source(), {}, settings, unused=[("tie", "hydro")]
    )
    other = Gateway(room, "gateway-u", "u", "u", source, {10: ("tie", "hydro", False)}, settings)
    room.run_first_period(own, other)
    tie = lambda: room.view("t").ties["hydro"]
    source.is_down = True
    for wire in list(source.wires):
        wire.close()
    events = []
    for feeder in "u", "t":
        time.sleep(3)
        events.append((feeder == "u", at := round(room.now(), 3)))
        room.deliver("t", "ties.csv", f"time,tie,feeder\n{iso(at)},hydro,{feeder}\n")
        room.expect(f"the switch to {feeder}", lambda: tie().feeder == feeder)
    time.sleep(3)
    # Without the hydro plant, `loading` has a load of 2.5 MW, as the factory and the village are.
    if not until(lambda: loading(own.given() or 0, False) < 1.01, 20):
        raise Stuck("t's outputs don't carry the village")
    source.buffer, asked = events * (not CONTROL), len(source.interrogations)
    source.is_down = False
    room.expect("the link", lambda: len(source.interrogations) > asked + 3)
    seconds, worst, flags = own.watch(15)
    return not seconds and (tie().feeder == "t" or tie().disputed), (
        f"t feeds the village. The registry has {tie().feeder}, disputed: {tie().disputed}. t's valid outputs overload its"
        f" line for {seconds:.0f} of 15 s ({worst:.0%}); {flags}"
    )


main(check)
