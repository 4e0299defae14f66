"""O5, O7: a restore goes back to the last backup, "checks every byte", and names any damage.

A backup folder has been in use since 0.4.0, as the changelog allows until step 6. Its off-site copy lacks the two
newest files, the logs. --control: the folder was begun after the upgrade.
"""

import shutil

from harness import CONTROL, FLEXGATE, TOP, main, processes
from harness.last_release import last_release
from harness.study import Study


def check():
    processes.FLEXGATE = last_release()
    x = Study(1)
    x.gate()
    x.flexgate("admin", "back-up", x.state(x.leader()), "old" if CONTROL else "backup")
    x.stop_all()
    processes.FLEXGATE = FLEXGATE
    x.start(*x.members)
    x.caught_up()
    for _ in range(5):
        x.submit_all(1)
        x.gate()
    x.run("admin", "back-up", x.state(x.leader()), "backup")
    shutil.copytree(TOP / "backup", TOP / "copy", ignore=shutil.ignore_patterns("backup-v9-*"))
    x.stop_all()
    for n in x.members:
        x.wipe(n)
        done = x.flexgate("admin", "restore", "copy", x.state(n), check=False)
    if done.returncode or done.stderr:
        return True, done.stderr
    x.start(*x.members)
    x.caught_up()
    cycle = x.cycle().number
    return cycle == 7, f"`restore` names no damage, and opens cycle {cycle}, not 7: {done.stdout}"


main(check)
