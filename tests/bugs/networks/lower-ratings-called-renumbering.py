"""A valid delivery comes into force, and a schedule keeps its ratings (docs/scheduler.md).

Two stations hang on like transformers, rated 100 and 90 MVA. The summer case lowers every rating by a tenth, and
changes nothing else. In `--control` it lowers them by 11%. With `--only-twins` it lowers just those two.
With `--new-load` one station's load changes too.
"""

import sys

from harness import CONTROL, main, say
from harness.grids import Exchange, branch, bus, case, generator


def grid(share):
    load = 50 * share if "--new-load" in sys.argv else 50
    buses = [bus(1, kind=3), bus(2, load), bus(3, 100), bus(4, 10)]
    branches = [branch(1, 2, 0.05, 100 * share), branch(1, 3, 0.05, 90 * share)]
    branches.append(branch(1, 4, 0.01, 400 if "--only-twins" in sys.argv else 400 * share))
    return case(buses, [generator(1, 300, 100), generator(3, 50, 50)], branches, [20, 80])


def check():
    x, share, interfaces = Exchange(), 0.89 if CONTROL else 0.9, "area,bus\na001,3\n"
    x.begin({"transmission.m": grid(1), "interfaces.csv": interfaces})
    say(x.put("scheduler", "transmission.m", grid(share), 30))
    x.deliver("scheduler", "transmission.m", grid(share))
    say("the list again:", x.put("scheduler", "interfaces.csv", interfaces + "\n", 30))
    status = x.put("scheduler", "transmission.m", grid(share), 30)[0]
    files = x.schedule()
    loading = max(files["flows"][1]["loading_mva"])
    return loading < 90 * share + 0.01, (
        f"the case got {status} at last, and branch 2 is scheduled at {loading:.1f} of {90 * share:.1f} MVA,"
        f" with the alarms {files['alarms']}"
    )


main(check)
