"""A new area.toml, with a lower limit on the exchange, is renamed into both folders with a mode that the area may not read.
Both copies refuse it, and the outputs are rightly withdrawn. Nothing else fails.

Neither copy may go back to the old file. `--control` delivers one that is refused for a typo instead.
`--list` does the same with outages.csv, and then fails the active machine.
"""

import os
import sys
import time

from harness import CONTROL, main, say
from harness.documents import numbered
from harness.one_area import SETTINGS
from harness.pair import BOTH, Pair
from harness.plant import battery

LIMIT_MW = 1.5


def deliver_unreadable(folder, name, text):
    """Root can read any mode, so it gets a link to a file that is out of reach."""
    draft = folder / f".{name}"
    if os.geteuid() == 0:
        draft.symlink_to(folder / "unmounted" / name)
    else:
        draft.write_text(text)
        draft.chmod(0)
    draft.rename(folder / name)
    (folder / f"{name}.ready").touch()


def check():
    stores = [battery("x", 1.5, 4, 3), battery("y", 1.5, 4, 3)]
    x = Pair(stores, load={0: 3.0}, files={"outages.csv": "id\n"})

    def deliver(file, text):
        for name in reversed(BOTH):
            if CONTROL:
                x.deliver(name, file, "typo" + text)
            else:
                deliver_unreadable(x.folder(name) / "input", numbered(file, 7), text)
        x.expect("the outputs to be withdrawn", lambda: not x.plant.told(0))
        time.sleep(1)
        say("a has withdrawn its outputs:", x.status("a")["refused"])

    x.read()
    x.pass_gate(0)
    x.go_to(0, 1)
    x.read()
    if "--list" in sys.argv:
        x.plant.out = {"y"}
        deliver("outages.csv", "id\ny\n")
        x.fail("a")
        x.wait_followed("b")
        return x.judge("b", 0)

    deliver("area.toml", f"exchange_mw = [-{LIMIT_MW}, {LIMIT_MW}]\n{SETTINGS}")
    time.sleep(25)
    told, exchange = x.plant.told(0), x.plant.flow()[0].real
    alarms = {topic: it for topic, it in x.view("t").status.alarms.items() if topic != "generous"}
    return not told or exchange < LIMIT_MW + 0.001, (
        f"{x.plant.followed} tells {told} MW; the exchange is {exchange:.2f} MW, and the delivered limit {LIMIT_MW};"
        f" summary current: {x.has_summary('t')};"
        f" alarms in the registry: {sorted(alarms)}"
    )


main(check)
