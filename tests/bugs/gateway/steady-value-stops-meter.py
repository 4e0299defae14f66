"""With c104 as the source, one steady value stops the whole meter, though each interrogation confirms it as valid.

c104 answers with the time of a value's last change. Here Q is steady and P moves. `max_age_s` is 10 only to save time.
In `--control` Q moves too.
"""

import time
from datetime import UTC, datetime

import c104
from harness.processes import free_port
from harness.room import METER_P, METER_Q, USUAL, Gateway, Room
from harness.script import CLEANUP, CONTROL, main, say


class Source:
    STATION, values = 7, {}

    def __init__(self, now):
        self.now, self.port = now, free_port()
        self.server = c104.Server("127.0.0.1", self.port)
        station = self.server.add_station(self.STATION)
        self.points = {it: station.add_point(it, c104.Type.M_ME_TF_1) for it in USUAL}
        self.server.start()
        CLEANUP.callback(self.server.stop)

    def door(self):
        return self.port

    def set(self, address, value):
        self.points[address].info = c104.ShortInfo(
            value, c104.Quality(), datetime.fromtimestamp(self.now(), UTC)
        )
        self.points[address].transmit(c104.Cot.SPONTANEOUS)


def check():
    room = Room()
    source = Source(room.now)
    for address, (*_, value) in USUAL.items():
        source.set(address, value)
    room.start("t")
    Gateway(
        room,
        "gateway",
        "t",
        "t",
        source,
        {},
        "interrogate_every_s = 3\nmax_age_s = 10\nmeter_every_s = 2",
    )
    for n in range(1, 31):
        source.set(METER_P, 1 + n / 100)
        if CONTROL:
            source.set(METER_Q, n / 1000)
        time.sleep(1)
    say(room.health("gateway"))
    p_mw = room.view("t").status.fallback.p_mw
    return p_mw > 1.25, f"the source has 1.30 MW, and the area {p_mw:.2f}"


main(check)
