"""The standby's folder for outputs can't be written, and the operator runs `flexgate handover`.

It may fail, but the outputs must stand. `--control` leaves the folder alone.
"""

import shutil
import time

from harness import CONTROL, TOP, main
from harness.pair import running_on_two_batteries


def check():
    x = running_on_two_batteries()
    if not CONTROL:
        shutil.rmtree(TOP / "b/t/state/outputs")
        (TOP / "b/t/state/outputs").touch()
    time.sleep(3)
    code, _ = x.run("handover", "a", "--patience", "3")
    bare = 0
    for _ in range(20):
        time.sleep(0.25)
        bare += not x.plant.told(0)
    return not bare, f"after the handover's exit {code}, {bare} of 20 looks found no outputs"


main(check)
