"""After an area's `archive_store` is rolled back, each new proof is stored without most of its pages.

--control: the store is not rolled back.
"""

import time

from harness.old_history import Bucket
from harness.script import CONTROL, TOP, main, say
from harness.upkeep import Upkeep
from harness.waiting import expect


def check():
    bucket, exchange = Bucket(), Upkeep(with_ties=False)
    config = TOP / "a001/config.toml"
    config.write_text(f"{config.read_text()}[archive_store]\n{bucket.settings}")
    exchange.go_live()

    def play():
        name = f"cycle-{exchange.play_cycle()[0]}.proof"
        exchange.expect("the archive", (TOP / "a001/archive" / name).exists)
        return name

    def await_stored(name):
        expect(f"{name} to be stored", (TOP / "a001/archive/stored" / name).exists, 80)

    first = play()
    exchange.stop("a001")  # A start stores at once, which saves a minute.
    lines = exchange.held("a001", "devices.csv")
    exchange.deliver("a001", "devices.csv", lines + "extra,5,load,0.05,0,,,,,,\n")
    exchange.start("a001")
    await_stored(first)
    snapshot = dict(bucket.objects)
    await_stored(play())
    if not CONTROL:
        bucket.objects = snapshot
    later = [play() for _ in range(3)]
    await_stored(later[-1])
    time.sleep(2)
    retrieve = lambda name: exchange.run("retrieve", name, "--config", config, "--out", "out")[0]
    broken = list(filter(retrieve, later))
    fault = exchange.status("a001").get("fault")
    say("fault:", fault)
    return not broken, (
        f"of {len(later)} proofs that were made and stored afterwards, {len(broken)} can't be"
        f" retrieved. The area's fault is {fault}"
    )


main(check)
