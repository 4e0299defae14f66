"""docs/history.md: the store gets each proof within about a minute, and what it loses of one is sent again.

One stored proof is cut to no bytes, as by a power cut at the NAS or a copy that was broken off.
--control: it is cut to ten bytes.
"""

import os

from harness import CONTROL, TOP, main, until
from harness.upkeep import Upkeep


def check():
    x, config, store = Upkeep(with_ties=False), TOP / "a001/config.toml", TOP / "store"
    store.mkdir()
    config.write_text(f'{config.read_text()}[archive_store]\nfolder = "{store}"\n')
    x.go_live()

    def play():
        name = f"cycle-{x.play_cycle()[0]}.proof"
        x.expect("the archive", (TOP / "a001/archive" / name).exists)
        return name

    first = play()
    x.stop("a001")  # A start stores at once, which saves a minute.
    x.start("a001")
    x.expect("the receipt", (TOP / "a001/archive/stored" / first).exists)
    os.truncate(store / "a001" / first, 10 if CONTROL else 0)
    later = [play(), play()]
    lacking = lambda: [it for it in later if not (store / "a001" / it).exists()]
    until(lambda: not lacking(), 135)
    return not lacking(), f"the store lacks {lacking()}; fault: {x.status('a001').get('fault')}"


main(check)
