"""A running area's own folder is replaced by a copy, as in a deployment. An outage is then delivered at the same path.

The area must stop using that battery, and say so in the outputs at that path. With `--control` the folder is not replaced.
"""

import shutil
import time

from harness import CONTROL, TOP, main, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery(it, 1.5, 4, 3) for it in "xy"], {0: 3.0})
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.expect("an output for y", lambda: "y" in x.orders(0))
    time.sleep(2)
    if not CONTROL:
        home = x.folder("area")
        x.expect("a copy", lambda: shutil.copytree(home, TOP / "new", dirs_exist_ok=True))
        home.rename(TOP / "old")
        (TOP / "new").rename(home)
    name = x.deliver("area", "outages.csv", "id\ny\n")
    holds = until(lambda: set(x.orders(0)) == {"x"}, 20)
    answer = x.ack("area", name)
    return bool(holds) and answer[0] == 200, f"it answers {answer}, and tells {x.orders(0)}"


main(check)
