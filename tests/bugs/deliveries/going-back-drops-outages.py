"""After the upgrade, a solar plant and a transmission line go out of service. Then the exchange goes back to 0.3.0 by the changelog.

No schedule may then use either. It keeps the areas' lists only if the changelog's paragraph on going back names
`outages.csv`, and gives the schedulers the inputs in force only if it names `flexgate inputs`.
It needs $OLD_FLEXGATE. --control does both anyway.
"""

import shutil
import signal
import subprocess
import time

from harness import CONTROL, TOP, main, rows, say
from harness.releases import Aged
from harness.script import ROOT

AREA = "a001"


def copy(source, target):
    subprocess.run(["cp", "-aT", source, target], check=True)


def check():
    text = (ROOT / "CHANGELOG.md").read_text()
    steps = text[text.index("To go back") :].replace(":\n\n1.", ":\n1.", 1).split("\n\n")[0]
    c = Aged(with_ties=False)
    c.add_scheduler(lambda _: 'outputs = "outputs"\nthreads = 1')
    first, second = c.schedulers
    c.go_live()
    c.play_cycle()
    c.upgrade_northmark()
    for area in c.areas:
        c.stop(area, how=signal.SIGTERM)
        copy(TOP / area, TOP / f"{area}.old")
        c.start(area)

    def use(plant, branch):
        """The most MW that the next schedule has in each, with only the second scheduler running."""
        c.stop(first, how=signal.SIGTERM)
        cycle, _ = c.play_cycle()
        assert c.outputs(second, cycle)
        c.expect("the outputs", lambda: c.status(AREA)["followed"] == cycle)
        time.sleep(1)
        most = lambda file, key, name: max(
            [abs(float(it["p_mw"])) for it in rows(file) if it[key] == name], default=0
        )
        return (
            most(c.state(AREA) / "outputs/devices.csv", "id", plant),
            most(TOP / second / "outputs/flows.csv", "branch", branch),
        )

    plants = [it for it in rows(TOP / AREA / "input/devices.csv") if it["kind"] == "solar"]
    out = max(plants, key=lambda it: float(it["p_mw"]))["id"], "1"
    c.deliver(AREA, "outages.csv", f"id\n{out[0]}\n")
    c.deliver(first, "outages.csv", f"element,row,from,until\nbranch,{out[1]},,\n")
    c.expect("the delivery", lambda: "outages.csv" in c.flexgate("inputs").stdout)
    time.sleep(2)
    assert max(use(*out)) < 1e-6

    c.flexgate("inputs", "--out", "in-force")
    c.stop_all(signal.SIGTERM)
    c.use(c.old)
    for n in c.members:
        c.wipe(n)
        c.flexgate("admin", "restore", "backup", c.state(n))
        (c.folder(n) / "keys/landmark").unlink()
    if CONTROL or "outages.csv" in steps:
        shutil.copy(TOP / AREA / "input/outages.csv", TOP / f"{AREA}.old/input")
    if CONTROL or "flexgate inputs" in steps:
        copy(TOP / "in-force", TOP / second / "input")
    for area in c.areas:
        shutil.rmtree(TOP / area)
        (TOP / f"{area}.old").rename(TOP / area)
    c.start(*c.members)
    c.healthy(*c.members)
    c.go_live()
    plant_mw, branch_mw = use(*out)
    status = c.flexgate("status").stdout
    say(status)
    return max(plant_mw, branch_mw) < 1e-6, (
        f"after going back, the plant that is out is told up to {plant_mw:.3f} MW, and the line that is out "
        f"carries up to {branch_mw:.1f} MW, with {status.count('ALARM')} alarms"
    )


main(check)
