"""A gap is mended by sending its rows in a file that ends with a current reading (docs/statements.md).

The area has a gateway, with default settings. The file is renamed in 12 s after its last reading, so a sample has
come since. In `--control` that reading is dated 2 s ahead.
"""

import time

from harness import CONTROL, iso, main, say, until
from harness.room import CHARGE, METER_P, METER_Q, with_breaker


def check():
    room, source, gateway = with_breaker()
    room.jump_to(room.first + 930)
    time.sleep(3)
    for address, value in (METER_P, 1.9), (METER_Q, 0.0), (CHARGE, 20.0), (10, True):
        source.set(address, value)
    time.sleep(11)
    dates = room.first + 1, room.first + 900, int(room.now()) + (2 if CONTROL else -12)
    text = "time,p_mw,q_mvar\n" + "".join(f"{iso(it)},1.25,0\n" for it in dates)
    room.deliver("t", "meter.csv", text)
    say("refused:", until(lambda: room.status("t")["refused"], 3))
    time.sleep(22)
    (line,) = room.admin.statement(iso(room.first), iso(room.first + 1))
    return abs(line.metered.p_mw - 1.25) < 1e-3, (
        f"1.25 MW was sent, and the statement has {line.metered.p_mw:.2f}. By now the file is"
        f" {'there' if room.held('t', 'meter.csv') == text else 'overwritten'},"
        f" refused is {room.status('t')['refused']}, and {gateway.flags()}"
    )


main(check)
