"""`GET /events` "first gives each area's present outputs", but says nothing of an area that has no process.

A control system follows the stream as docs/pool.md says. Its connection is down for a few seconds, in which
a001 is stopped by `pool stop`. It then connects again. The control stops a001 after that.
"""

import json
import time

from harness import CONTROL, main, rows_in
from harness.pooled import homes, rows_on_disk, running


def listen(pool, told, seconds, meanwhile=lambda: None):
    stream, end = pool.open("m1", "GET", "/events", patience_s=5), time.monotonic() + seconds
    meanwhile()
    for line in stream:
        event = json.loads(line[6:]) if line.startswith(b"data: ") else {}
        if "now" in event and event["incarnation"] >= told.get(event["area"], (0,))[0]:
            rows = rows_in(event["running"]) + rows_in(event["now"])
            told[event["area"]] = event["incarnation"], rows
        if time.monotonic() > end:
            return stream.close()


def check():
    (pool, _), told = running(), {}
    active = homes(pool, "a001")[0]
    stop = lambda: pool.pool("m2", "stop", "a001")
    listen(pool, told, 2)
    if CONTROL:
        listen(pool, told, 10, lambda: (time.sleep(1), stop()))
    else:
        stop()
        listen(pool, told, 10)
    files, followed = len(rows_on_disk(active, "a001")), len(told["a001"][1])
    return followed == 0, (
        f"a001 is stopped, and its files have {files} rows. "
        f"10 s after it connected again, the stream's reader follows {followed}"
    )


main(check)
