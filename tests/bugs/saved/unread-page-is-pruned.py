"""With `archive_days`, older proofs leave `archive`, and `flexgate retrieve` fetches them.

An area with a three-day-old proof is given an `archive_store`. While it starts, reads of that proof's first page get EIO,
as on a share that falters. The bytes are sound. With `--control` every read works.
"""

import os
import time

from harness import CONTROL, TOP, main, shims, until
from harness.one_area import Site
from harness.plant import battery


def check():
    x = Site([battery("x", 1.5, 4, 3)])
    config, archive = TOP / "area/config.toml", TOP / "area/archive"
    proof = archive / f"cycle-{x.pass_gate(0)}.proof"
    x.expect("the proof", proof.exists)
    x.wipe("area")  # In three days, the state would have dropped these pages too.
    x.flexgate("reprove", proof)
    for file in archive.rglob("*"):
        os.utime(file, (time.time(), file.stat().st_mtime - 3 * 86400))
    pack = next((archive / "pages").iterdir())
    (TOP / "store").mkdir()
    config.write_text(
        "archive_days = 2\n" + config.read_text() + f'[archive_store]\nfolder = "{TOP / "store"}"\n'
    )
    if not CONTROL:
        shims.bad_sector(x, "area", pack.stat().st_ino, 0)
    x.start("area")
    until(lambda: not proof.exists(), 15)
    time.sleep(12)
    fault = x.status("area")["fault"]
    x.stop("area")
    x.environment.clear()

    if not x.run("reprove", proof)[0]:
        return True, "the proof is still in the archive"
    fetched = x.run("retrieve", proof.name, "--config", config, "--out", "out")[0]
    code, said = x.run("reprove", TOP / "out" / proof.name)
    return not code, (
        f"the archive has the proof: {proof.exists()}, and its pages: {pack.exists()}; fault {fault};"
        f" `retrieve` exits {fetched}, and `reprove` {code}: {said.split(': ')[-1]}"
    )


main(check)
