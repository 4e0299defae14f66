"""O6: a rehearsal is a separate cluster. H9, P18: `retrieve` fetches the proof of the schedule that stands.

An area's folder is copied for a rehearsal by the manual's steps, so it keeps its `[archive_store]`. The rehearsal uses
cycle 2 again. --control: the copy has no store.
"""

import shutil
import time

from harness import CONTROL, TOP, main
from harness.rehearsal import start_rehearsal
from harness.upkeep import Upkeep


def check():
    x, config = Upkeep(with_ties=False), TOP / "a001/config.toml"
    (TOP / "store").mkdir()
    store = f'[archive_store]\nfolder = "{TOP / "store"}"\n'
    config.write_text(config.read_text() + store)
    x.go_live()
    x.play_cycle()
    x.flexgate("admin", "back-up", x.state(x.leader()), "backup")
    cycle, schedule = x.play_cycle()
    name = f"cycle-{cycle}.proof"

    def let_store(copy):
        x.expect("the archive", (TOP / copy / "archive" / name).exists)
        x.stop(copy)  # A start stores at once, which saves a minute.
        x.start(copy)
        time.sleep(8)

    let_store("a001")
    spare = start_rehearsal(x)
    for live, more in ("a001", "" if CONTROL else store), ("scheduler-1", ""):
        shutil.copytree(
            TOP / live, TOP / f"{live}r", ignore=shutil.ignore_patterns("state", "archive")
        )
        x.point(f"{live}r", list(spare.values()))
        with (TOP / f"{live}r/config.toml").open("a") as file:
            file.write("rehearsal = true\n" + more)
    table = x.registry_table("admin/keys", list(spare.values()))
    (TOP / "rehearsal.toml").write_text(table + "rehearsal = true\n")
    x.start("a001r", "scheduler-1r")
    x.expect("the rehearsal's summary", lambda: x.status("a001r")["saved"])
    x.flexgate("admin", "close", cycle, "--config", "rehearsal.toml")
    let_store("a001r")
    x.stop("a001r", "scheduler-1r", 11, 12, 13)

    let_store("a001")
    x.flexgate("retrieve", name, "--config", config, "--out", TOP / "proofs")
    code, said = x.run("audit", schedule, "--quick", "--proof", TOP / "proofs" / name)
    return code == 0, said.splitlines()[-1]


main(check)
