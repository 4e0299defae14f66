"""Promise 8: an acknowledged delivery of the schedulers' inputs is never lost.

An outage gets 200. The running scheduler's whole folder is then copied back from before it, by `cp -r`.
With `--control` that is `cp -a`, which keeps the dates.
"""

import subprocess
import time

from harness import CONTROL, TOP, Stuck, cases, main
from harness.grids import Exchange

HEAD = "element,row,from,until\n"


def check():
    x, folder = Exchange(), TOP / "scheduler/input"
    x.begin({"transmission.m": cases.FOUR_BUSES, "outages.csv": HEAD})
    # The registry may have the files before they have moved, and `cp` fails if one vanishes.
    x.expect("the move into kept", lambda: list(folder.iterdir()) == [folder / "kept"])
    subprocess.run(["cp", "-a", folder, TOP / "backup"], check=True)
    time.sleep(7)
    if (answer := x.put("scheduler", "outages.csv", HEAD + "branch,1,,\n", 20))[0] != 200:
        raise Stuck(f"PUT answered {answer}")
    time.sleep(3)
    subprocess.run(
        ["cp", "-aT" if CONTROL else "-rT", "--remove-destination", TOP / "backup", folder],
        check=True,
    )
    time.sleep(5)
    flow = x.schedule()["flows"][0]["loading_mva"][0]
    return (
        flow < 1e-6,
        f"the next schedule has {flow:.1f} MVA on the line that is out; the alarms are {list(x.ping(1).scheduler_alarms)}",
    )


main(check)
