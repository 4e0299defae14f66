"""B4, B11, by the manual's steps for a restore. Areas report their saved switches again, but only the last file's.

After the backup, `t` reports that the hydro plant has gone to `u`. Later it reports
a switch of its other tie. --control: the second file repeats the first's row.
--disks: two disks are lost, in place of the restore, and the areas keep their `state` and restart.
--read-only: `t` can't write in its input folder after its first start, but for `kept`.
With --emptied too, the second file has no row.
"""

import os
import shutil
import subprocess
import time
from signal import SIGTERM
from sys import argv

from harness import CONTROL, FLEXGATE, TOP, Stuck, iso, main, processes
from harness.tied import Tied

IS_READ_ONLY, NOBODY = "--read-only" in argv, 65534
HEAD = "time,tie,feeder\n"


class Apart(Tied):
    def launch(self, who):
        user = {"user": NOBODY, "group": NOBODY} if IS_READ_ONLY and who == "t" else {}
        super().launch(who, **user)


def hand_to_nobody():
    if os.geteuid():
        raise Stuck("it must be run as root")
    TOP.chmod(0o755)
    processes.FLEXGATE = shutil.copy(FLEXGATE, TOP / "flexgate")
    subprocess.run(["chown", "-R", str(NOBODY), TOP / "t"], check=True)


def restart_areas(x):
    x.start_areas(*x.areas)
    x.expect("the areas", lambda: all(x.view(it).status.incarnation > 1 for it in x.areas))
    time.sleep(3)
    x.wait_for_summaries()


def check():
    x = Apart(has_shed=True)
    if IS_READ_ONLY:
        hand_to_nobody()
    x.start_areas(*x.areas)
    x.wait_for_summaries()
    if IS_READ_ONLY:
        os.chown(TOP / "t/input", 0, 0)
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    if "--disks" in argv:
        x.stop(3)
    lines = ""
    for tie in "hydro", "shed":
        if "--emptied" in argv and lines and not CONTROL:
            x.deliver("t", "ties.csv", HEAD)
            time.sleep(8)
            break
        lines = lines * CONTROL + f"{iso(x.now())},{tie},u\n"
        if IS_READ_ONLY:
            x.deliver("t", "ties.csv", HEAD + lines)
        else:
            assert x.put("t", "ties.csv", HEAD + lines, 20)[0] == 200
        x.expect("the switch", lambda: x.view("t").ties[tie].feeder == "u")
        if IS_READ_ONLY:
            time.sleep(8)

    if "--disks" in argv:
        x.stop_all(SIGTERM)
        for n in 1, 2:
            x.wipe(n)
        x.start_registry()
    else:
        x.restore_all()
    restart_areas(x)
    return x.judge_next_gate()


main(check)
