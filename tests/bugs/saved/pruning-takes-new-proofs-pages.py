"""An area comes back after more than `archive_days`. While it prunes its old proofs, it archives the proof
of the last summary that it sent. The pruning then deletes that proof's pages, before it was ever stored.

In place of three days' wait, every clock moves on and the archive's files are dated back. The bucket is 50 ms away.
--control: the area stops just after that cycle's gate, and not just before it.
"""

import os
import time

from harness.formats import iso, unix
from harness.old_history import Bucket
from harness.one_area import Site
from harness.script import CONTROL, TOP, main, say
from harness.waiting import expect, until

DAYS_DOWN, CYCLES = 3, 4


def check():
    bucket = Bucket()
    bucket.delay_s = 0.05
    exchange = Site({}, area_config=f"archive_days = 2\n[archive_store]\n{bucket.settings}")
    config, archive = TOP / "area/config.toml", TOP / "area/archive"
    for period in range(CYCLES):
        exchange.pass_gate(period)
        exchange.read_meter()
    exchange.wait_for_summary()
    exchange.go_to(CYCLES, -(exchange.lead + 25) / 60)
    time.sleep(2)
    if not CONTROL:
        exchange.stop("area")
    cycle = exchange.gate(CYCLES)
    proof = archive / f"cycle-{cycle}.proof"
    assert exchange.on_summary(cycle)
    if CONTROL:
        exchange.expect("the proof to be archived", proof.exists)
        exchange.stop("area")

    # A running scheduler would doubt the leap for 15 minutes.
    exchange.stop("scheduler")
    exchange._set_offset(exchange.offset + DAYS_DOWN * 86400)
    exchange.start("scheduler")
    for file in archive.rglob("*"):
        os.utime(file, (time.time(), file.stat().st_mtime - DAYS_DOWN * 86400))
    exchange.expect("the present cycle", lambda: unix(exchange.cycle().start) > exchange.now())
    now = 96 * DAYS_DOWN
    rows = (f"{iso(exchange.at(n))},1.1,0,0.5\n" for n in range(now, now + 130))
    exchange.deliver("area", "profiles.csv", "time,factory,sun,half\n" + "".join(rows))
    exchange.read_meter()
    exchange.start("area")
    exchange.expect("the proof to be archived", proof.exists)
    if not CONTROL:
        exchange.flexgate("reprove", proof)
        say(f"the area is back, and has archived a sound {proof.name}")
    packs = set(os.listdir(archive / "pages"))
    expect("the pruning", lambda: not (archive / f"cycle-{cycle - 1}.proof").exists(), 120)
    until(lambda: f"t/{proof.name}" in bucket.objects, 80)
    gone = packs - set(os.listdir(archive / "pages"))

    local, said = exchange.run("reprove", proof)
    stored, lack = exchange.run("retrieve", proof.name, "--config", config, "--out", "out")
    stored = stored or exchange.run("reprove", TOP / "out" / proof.name)[0]
    say("fault:", exchange.status("area").get("fault"))
    if not (local and stored):
        return True, f"the proof of cycle {cycle} can be proved again"
    return False, (
        f"the proof of cycle {cycle}, which a schedule names, is in neither the archive nor the store."
        f" The pruning deleted {len(gone)} of {len(packs)} files of pages. `reprove`: {said.split(': ')[-1]}."
        f" `retrieve`: {lack}"
    )


main(check)
