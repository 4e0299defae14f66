"""The standby's folder for outputs can't be written, and the operator runs `flexgate handover`.

It may fail, but the outputs must stand. `--control` leaves the folder alone.
"""

import shutil
import time

from harness import CONTROL, TOP, main
from harness.pair import Pair
from harness.plant import battery


def check():
    x = Pair([battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)], load={0: 3.0})
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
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
