"""B4, B11, by the manual's steps for a restore. Areas report their saved switches again, but only the last file's.

After the backup, `t` reports that the hydro plant has gone to `u`. That file is saved and renamed. Later it reports
a switch of its other tie. --control: the second file repeats the first's row.
--disks: two disks are lost, in place of the restore, and the areas keep their `state` and restart.
--read-only: `t` can't write in its input folder. With --emptied too, the second file has no row.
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


def close_folder():
    if os.geteuid():
        raise Stuck("it must be run as root")
    TOP.chmod(0o755)
    processes.FLEXGATE = shutil.copy(FLEXGATE, TOP / "flexgate")
    for user, folder in (NOBODY, "t"), (0, "t/input"):
        subprocess.run(["chown", "-R", str(user), TOP / folder], check=True)


def restart_areas(x):
    x.start_areas(*x.areas)
    x.expect("the areas", lambda: all(x.view(it).status.incarnation > 1 for it in x.areas))
    time.sleep(3)
    x.wait_for_summaries()


def check():
    x = Apart(has_shed=True)
    if IS_READ_ONLY:
        close_folder()
    x.start_areas(*x.areas)
    x.wait_for_summaries()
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
        else:
            x.expect("its receipt", lambda: not (TOP / "t/input/ties.csv").exists())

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
