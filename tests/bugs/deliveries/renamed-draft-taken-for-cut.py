"""No fault: the highest revision of a list stands whole, whenever its file was begun.

A draft of the next `outages.csv` is begun. Another list is delivered. The draft is finished, with one battery back in service,
and renamed in while the area is restarted. With `--control` the draft is begun after that delivery.
"""

import signal
import time

from harness import CONTROL, main, yard
from harness.plant import battery


def check():
    x = yard.site([battery(it, 1, 4, 3) for it in ("a", "b", "c")], load={0: 2.8})
    draft = x.folder("area") / "next.csv"
    if not CONTROL:
        draft.write_text("id\n")
    time.sleep(3)
    x.deliver("area", "outages.csv", "id\nb\nc\n")
    time.sleep(2)
    x.pass_gate(0)
    x.go_to(0, 1)
    draft.write_text("id\nb\n")
    time.sleep(1)
    x.stop("area", how=signal.SIGTERM)
    draft.rename(x.folder("area") / "input/outages@900.csv")
    (x.folder("area") / "input/outages@900.csv.ready").touch()
    x.start("area")
    time.sleep(3)
    x.read()
    time.sleep(5)
    refused = x.status("area")["refused"]
    return not refused and x.ack("area", "outages@900.csv")[0] == 200, (
        f"refused: {refused}; the outputs are {x.table('now.csv')}, and the line is at {x.loading():.0%}"
    )


main(check)
