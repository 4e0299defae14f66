"""An area is down for 24 cycles, and then reports the newest first. Its page lists the last 20 to arrive.

`--control` has 4 cycles.
"""

import json
import time

from harness import CONTROL, expect, free_port, http, main
from harness.one_area import Site
from harness.plant import battery


def check():
    x, count = Site([battery("a", 2, 2, 1.0)]), 4 if CONTROL else 24
    port = free_port()
    x.configure("console", f'state = "state"\nlisten = "127.0.0.1:{port}"\n', "viewer:v")
    x.start("console")
    x.stop("area")
    for cycle in range(1, count + 1):
        x.flexgate("admin", "close", cycle)
        expect("a schedule", lambda cycle=cycle: x.admin.overview().cycle.number > cycle, 30)
    x.start("area")
    expect("its results", lambda: len(x.results("t")) == count, 30)
    time.sleep(0.5)
    page = json.loads(http(port, "/api/area?id=t", x.token("console"), patience_s=None)[1])
    shown = [it["cycle"] for it in reversed(page["reports"])]
    return count in shown, f"of cycles 1 to {count}, the page has, from the top: {shown}"


main(check)
