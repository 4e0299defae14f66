"""Only the share with the area's `outputs` hangs. Its other disks work, so it must go on answering feeds, withdrawing its summary and reporting.

Readers of the pool's `GET /events` make it stop all of that. There are 32 here, which only hastens it. `--control` has the same hang, and no reader.
It needs the right to mount, and `fsfreeze`.
"""

import os
import subprocess
import threading
import time

from harness import CLEANUP, CONTROL, TOP, main, mounts, say, until
from harness.line_pool import LinePool
from harness.pooled import put


def check():
    (share := TOP / "share").mkdir()
    mounts.Disk("share")
    x = LinePool(1, {0: 3.0}, config=f'outputs = "{share}"')
    x.follower.pool = type(
        "Gone", (), {"open": lambda *_, **__: time.sleep(3600)}
    )()  # Its two readers end with their connections.
    x.stop("m1")
    x.start("m1")
    x.expect("a restart", lambda: x.view("t").status.incarnation > 1 and x.has_summary("t"))
    x.read_all()
    CLEANUP.callback(subprocess.run, ["fsfreeze", "--unfreeze", share])
    subprocess.run(["fsfreeze", "--freeze", share], check=True)
    before = x.view("t").status.last_version.number
    say(put(x, "m1", "t", "outages@1.csv", "id\nx\n"))
    x.expect(
        "a summary without x",
        lambda: x.view("t").status.last_version.number > before and x.has_summary("t"),
    )
    for _ in range(0 if CONTROL else 32):
        threading.Thread(target=lambda: list(x.open("m1", "GET", "/events")), daemon=True).start()
    threads = lambda: len(os.listdir(f"/proc/{x.status('m1/t')['pid']}/task"))
    until(lambda: threads() > 512, 75, 1)
    time.sleep(8)

    # Both batteries are out now. The folder's disk is sound.
    stale = x.view("t").status.last_version.number
    document = x.deliver("m1/t", "outages.csv", "id\nx\ny\n", 2)
    answer = x.ack("m1/t", document, 20)
    cycle = x.gate()
    basis = x.admin.setpoints("t", cycle).basis
    is_stale = basis.HasField("summary") and x.view("t").status.last_version.number == stale
    result = until(lambda: x.results("t").get(cycle), 15)
    return answer[0] == 200 and not is_stale and bool(result), (
        f"{threads()} threads; the outage got {answer}; 20 s later the gate used the summary from before it: {is_stale}; result {result and result.verdict}"
    )


main(check)
