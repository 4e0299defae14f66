"""An area that ran with a standby is handed to another operator, by docs/operations.md. The buyer has a standby too.

The buyer starts on its own, valid files, and must save a summary. --control has the seller run with no standby.
"""

import shutil
import tomllib

from harness import CONTROL, TOP, main, until
from harness.keyring_steps import pair
from harness.upkeep import Upkeep

AREA = "a001"


def add_standby(c, spare):
    (TOP / spare / "input").mkdir(parents=True)
    shutil.copy(TOP / AREA / "config.toml", TOP / spare)
    shutil.copytree(TOP / AREA / "keys", TOP / spare / "keys")
    pair(AREA, spare)


def check():
    c = Upkeep(with_ties=False)
    shutil.copytree(TOP / AREA, TOP / "template", ignore=shutil.ignore_patterns("keys"))
    c.deliver(AREA, "outages.csv", "id\n")
    if not CONTROL:
        add_standby(c, "sellers-spare")
    c.go_live()
    c.await_summaries()
    if not CONTROL:
        c.start("sellers-spare")
    c.play_cycle()
    c.flexgate("admin", "retire", AREA, "--note", "sold")
    c.stop(AREA, "sellers-spare")
    (TOP / AREA).rename(TOP / "seller")

    # Every one of the buyer's files is newer than any of the seller's.
    shutil.copytree(TOP / "template", TOP / AREA, copy_function=shutil.copy)
    text = (TOP / AREA / "input/area.toml").read_text()
    c.deliver(AREA, "area.toml", text.replace(f'"{tomllib.loads(text)["operator"]}"', '"buyer"'))
    c.flexgate("admin", "apply", f"{AREA}/input", "--base=2,0.5", "--out", "application.toml")
    c.flexgate("admin", "enrol", "application.toml", "--operator", "buyer")
    c.issue(AREA, f"area:{AREA}")
    c.flexgate("admin", "release", AREA, "--note", "handed over")
    add_standby(c, "buyers-spare")
    c.feed(AREA)
    c.start(AREA)
    c.expect("the buyer's start", lambda: c.status(AREA)["incarnation"])
    c.start("buyers-spare")
    if until(lambda: c.has_summary(AREA), 40):
        return True, "the buyer saves a summary"
    status = c.status(AREA)
    return False, f"the buyer has no summary after 40 s: {status['uncertified'] or status}"


main(check)
