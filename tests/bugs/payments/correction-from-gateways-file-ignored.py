"""A period that is sent whole replaces a gateway's wrong samples (docs/statements.md).

The operator's tool loads a table of the gateway's last sample, as 0.5.0 wrote those, puts the two rows before
that, and saves it. The cells that it knows nothing of stay empty. The file must count, or be refused by that
column's name and count without it. --control writes only the manual's columns.
"""

import csv
import io
import time

from harness import CONTROL, iso, main, say, until
from harness.room import CHARGE, METER_P, METER_Q, with_breaker


def check():
    room, source, gateway = with_breaker("meter_every_s = 3")

    def line():
        (it,) = room.admin.statement(iso(room.first), iso(room.first + 1))
        return round(it.metered.p_mw, 3), it.payment

    source.set(METER_P, 2.5)
    room.jump_to(room.first + 885)
    time.sleep(4)
    for address, value in (METER_P, 2.5), (METER_Q, 0.0), (CHARGE, 20.0), (10, True):
        source.set(address, value)
    time.sleep(room.first + 907 - room.now())
    wrong, sampled_at = line(), room.view("t").status.metered_at
    current = {"time": sampled_at, "p_mw": 2.5, "q_mvar": 0, "from_gateway_0a1b2c3d": "yes"}

    def deliver(columns):
        text = io.StringIO()
        table = csv.DictWriter(text, columns, extrasaction="ignore", lineterminator="\n")
        table.writeheader()
        table.writerows({"time": iso(room.first + it), "p_mw": 1.9, "q_mvar": 0} for it in (1, 900))
        table.writerow(current)
        say(text.getvalue())
        return room.ack("t", room.deliver("t", "meter.csv", text.getvalue()))

    columns = ["time", "p_mw", "q_mvar"]
    code, refused = deliver(columns if CONTROL else list(current))
    if code == 422 and "from_gateway_0a1b2c3d" in refused:
        deliver(columns)
    return bool(until(lambda: line()[0] == 1.9, 15)), (
        f"(MW, payment) was sampled as {wrong}, 1.9 MW was sent whole, and it is {line()};"
        f" refused: {refused}; {gateway.flags()}"
    )


main(check)
