"""The disk of `outputs` hangs, as a share does, and a new forecast then makes the rows on it unsafe.

Within 60 s the rows must be replaced, or the area must show an alarm or a fault. With `--control` the disk works.
It needs the right to mount, and `fsfreeze`.
"""

import json
import subprocess

from harness import CLEANUP, CONTROL, TOP, http, main, mounts, until, yard
from harness.plant import battery


def check():
    (TOP / "share").mkdir()
    disk = mounts.Disk("share").folder
    x = yard.site(
        [battery("a", 2, 4, 3)],
        prepare=lambda x: setattr(x.plant, "outputs", disk),
        options=dict(area_config=f'outputs = "{disk}"'),
    )
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    if not CONTROL:
        assert disk.is_mount()
        CLEANUP.callback(subprocess.run, ["fsfreeze", "--unfreeze", disk])
        subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    x.load[0] = 2.8
    x.forecast()
    is_told = lambda: x.status("area")["alarm"] or x.status("area")["fault"]
    holds = until(lambda: x.loading() < 1.001 or is_told(), 60, 1)
    served = json.loads(http(x.api["area"], "/schedule", x.token("area"))[1])
    return bool(holds), (
        f"now.csv has {x.table('now.csv')}, GET /schedule has {served['outputs'][:1]}, and the line is at {x.loading():.0%}; "
        f"fault {x.status('area')['fault']!r}, {yard.signs(x)}; the registry has the alarms {list(x.view('t').status.alarms)}"
    )


main(check)
