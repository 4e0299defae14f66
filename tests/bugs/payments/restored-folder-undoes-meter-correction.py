"""Of two meter rows with one date, the higher revision stands. An old disk may not undo that.

The input folder is backed up while it has a wrong mean. The correction is then paid. The area's disk is
lost, and it starts on an empty `state` and the restored folder, copied by `cp -r`.
With --control it is copied by `cp -a`, which keeps the files' dates.
"""

import shutil
import signal
import subprocess
import time

from harness import CONTROL, TOP, main, until
from harness.books import Paid


def check():
    site = Paid()
    right = site.asked(site.pass_gate(0))[0]
    site.gate(1)
    site.go_to(1, 2)
    time.sleep(3)
    folder, line = TOP / "area/input", lambda: site.statement()[0]
    site.send_rows([(site.at(1), 1.9, 0), (site.at(1, 2), right, 0)])
    site.send("area", signal.SIGSTOP)  # Or it may retire a document under the copy.
    subprocess.run(["cp", "-a", folder, TOP / "backup"], check=True)
    site.send("area", signal.SIGCONT)
    time.sleep(3)
    site.send_rows([(site.at(1), right, 0), (site.at(1, 2) + 3, right, 0)])
    due = site.expect("a payment", lambda: float(line()["payment"] or 0))
    before = site.view("t").status.incarnation
    site.wipe("area")
    time.sleep(3)
    shutil.rmtree(folder)
    subprocess.run(["cp", "-a" if CONTROL else "-r", TOP / "backup", folder], check=True)
    site.start("area")
    site.expect("its start", lambda: site.view("t").status.incarnation > before)
    # It numbers a plain file only once it has heard that it runs the area.
    reading = [(int(site.now()), right, 0)]
    site.expect("its answer", lambda: site.send_rows(reading, must=False)[0] == 200)
    is_undone = until(lambda: float(line()["payment"]) != due, 8, 1)
    return not is_undone, (
        f"the correction to {right:.3f} MW earned {due}. After the restore the statement has"
        f" {line()['metered_mw']} MW, paid {line()['payment']}"
    )


main(check)
