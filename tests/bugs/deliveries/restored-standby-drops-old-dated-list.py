"""The last delivery stands.

Battery y was out, and came back. The stopped standby's folder is restored. Just then y goes out again, and the former list
is moved in there alone, with its old date. Later the standby takes over. `--control` dates the list at its delivery.
"""

import shutil
import subprocess
import time

from harness import CONTROL, TOP, main
from harness.cut_lists import move_in
from harness.pair import running_on_two_batteries

Y_OUT = "id\ny\n"


def check():
    x = running_on_two_batteries()
    written = time.time()
    for text in Y_OUT, "id\n":
        x.deliver("area", "outages.csv", text)
        time.sleep(7)
    x.fail("b")
    (TOP / "b").rename(TOP / "backup")
    subprocess.run(["cp", "-a", TOP / "backup", TOP / "b"], check=True)
    shutil.rmtree(TOP / "backup")
    time.sleep(3)
    x.plant.out = {"y"}
    move_in(x, "b", Y_OUT, None if CONTROL else written)
    x.boot("b")
    time.sleep(8)
    x.read()
    x.fail("a")
    x.wait_followed("b")
    x.read()
    return x.serves("b", 0)


main(check)
