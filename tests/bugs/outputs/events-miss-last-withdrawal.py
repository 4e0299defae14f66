"""A control system follows `GET /events`. The area is revoked, and withdraws its outputs as it stops.

The stream must carry that withdrawal. With `--control` a bad file causes it instead.
"""

import json
import threading
from contextlib import suppress
from http.client import HTTPConnection, HTTPException

from harness import CONTROL, main, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x, schedules = Site([battery("a", 2, 2, 1.5)], load={0: 3.0}), []
    connection = HTTPConnection("127.0.0.1", x.api["area"])
    connection.request("GET", "/events", headers={"Authorization": f"Bearer {x.token('area')}"})
    stream = connection.getresponse()

    def listen():
        with suppress(OSError, HTTPException):
            for line in stream:
                if line.startswith(b"data:") and b"schedule_id" in line:
                    schedules.append(json.loads(line[5:]))

    threading.Thread(target=listen, daemon=True).start()
    x.pass_gate(0)
    x.expect("an event with outputs", lambda: schedules and schedules[-1]["outputs"])
    if CONTROL:
        x.deliver("area", "outages.csv", "id\nnobody\n")
    else:
        x.flexgate("admin", "revoke", "area:t", "--ca", "ca", "--note", "tests")
    x.expect("the files to be withdrawn", lambda: not x.orders(0))
    is_told = until(lambda: not schedules[-1]["outputs"], 20)
    return bool(is_told), f"the files say hold, and the last event {schedules[-1]['outputs'][:1]}"


main(check)
