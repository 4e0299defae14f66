"""An upgrade silently cuts an input that is a symbolic link, which 0.5.0 followed.

`input/outages.csv` links to a list that people keep elsewhere. The area is upgraded, and battery y is then listed there.
The area must take that in, or have an alarm, as it does for a plain file, and for a network in another folder.
With `--control` it restarts on 0.5.0.
"""

import signal
import time

from harness import CONTROL, FLEXGATE, TOP, main, until
from harness.last_release import last_release
from harness.one_area import Site
from harness.plant import battery, flow


class OldArea(Site):
    def launch(self, who):
        super().launch(who, (last_release("0.5") if who == "area" else FLEXGATE,))


def write_list(text):
    (TOP / "lists").mkdir(exist_ok=True)
    (TOP / "lists/.draft").write_text(text)
    (TOP / "lists/.draft").rename(TOP / "lists/outages.csv")


def link(x):
    write_list("id\n")
    (x.folder("area") / "input/outages.csv").symlink_to(TOP / "lists/outages.csv")


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = OldArea(stores, {0: 3.0}, prepare=link)
    code, said = x.run("validate", "area/input")
    if (code or "link" in said) and not CONTROL:
        return "outages.csv" in said, f"`validate` says: {said}"
    x.stop("area", how=signal.SIGTERM)
    (OldArea if CONTROL else Site).launch(x, "area")
    x.expect("the area", lambda: x.view("t").status.incarnation == 2)
    x.wait_for_summary()
    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    x.expect("outputs", lambda: "y" in x.orders(0))

    write_list("id\ny\n")
    until(lambda: "y" not in x.orders(0), 20)
    time.sleep(1)
    told, status = x.orders(0), x.status("area")
    alarms = {**status["refused"], **status.get("warnings", {})}
    is_said = any("outages.csv" in f"{name} {text}" for name, text in alarms.items())
    loading = flow(3.0 - told.get("x", 0))[1]
    return "y" not in told or is_said, (
        f"it tells { {id: round(it.real, 3) for id, it in told.items()} } MW, so with y out the "
        f"line is at {loading:.0%}. Its alarms are {list(alarms)}, and /health is {x.health('area')}"
    )


main(check)
