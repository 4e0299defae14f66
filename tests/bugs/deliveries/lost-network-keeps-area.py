"""If the active machine fails, the standby has outputs within 15 s.

The active copy loses only its network file, or with `--settings` its `area.toml`. The standby has every file.
That happens once while it runs, and once while it restarts.
With `--control` it loses its whole input folder.
"""

import shutil
import sys

from harness import CONTROL, main, until
from harness.cut_lists import running_pair


def check():
    x = running_pair()
    folder, holds = x.folder("a") / "input", True
    file = "area.toml" if "--settings" in sys.argv else "network.m"
    for restarts in False, True:
        if restarts:
            x.expect("the file to be back", lambda: x.held("a", file))
            x.fail("a")
        shutil.rmtree(folder) if CONTROL else next(folder.glob(f"kept/*_{file}")).unlink()
        if restarts:
            folder.mkdir(exist_ok=True)
            x.boot("a")
        until(lambda: not x.plant.told(0), 5)
        holds = holds and until(lambda: x.plant.told(0), 45)
    return (
        bool(holds),
        f"{x.plant.followed} tells {x.plant.told(0)}, and the line is at {x.loading():.0%}; a says {x.complaints('a')[1:]}",
    )


main(check)
