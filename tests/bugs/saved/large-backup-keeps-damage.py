"""With a horizon, a repeated `back-up` reads only about 1 GB of the backup. So it exits 0 with damage left
in it, though the replica has a sound copy, and a restore then loses acknowledged summaries.

Each payload counts as 32 KB at least, so 43,200 small summaries stand for a backup of 1.4 GB.
--control: the replicas have no object stores.
"""

import time

from harness.api import Failed, calls
from harness.old_history import Folder, horizon, set_stores
from harness.script import CONTROL, TOP, main, say
from harness.study import Study

AREAS, EACH, CYCLES, KEEP = 120, 60, 6, 7


def check():
    stores = [Folder("first"), Folder("second")]
    study = Study(AREAS, prepare=None if CONTROL else lambda it: set_stores(it, stores, KEEP))
    for _ in range(KEEP + 2):
        study.gate()
    study.expect("the horizon", lambda: CONTROL or horizon(study) > 1)
    for _ in range(CYCLES):
        for hand in study.hands:
            hand.client.home += 1  # Each replica has its own limit on an area's calls.
        study.submit_all(EACH)
        study.gate()
    study.caught_up()
    time.sleep(3)
    for _ in range(2):
        study.run("admin", "back-up", study.state(1), "backup")

    area, version = key = list(study.summaries)[0]
    payload = study.summaries[key]
    (pack,) = [it for it in (TOP / "backup").rglob("*.pack") if payload in it.read_bytes()]
    with pack.open("r+b") as file:
        file.seek(pack.read_bytes().index(payload) + 100)
        file.write(bytes([payload[100] ^ 1]))
    say(f"one bit of version {version} of {area} is flipped in the backup")
    code, _ = study.run("admin", "back-up", study.state(1), "backup")

    for n in study.members:
        study.wipe(n)
    for n in study.members:
        study.run("admin", "restore", "backup", study.state(n))
    study.start(*study.members)
    study.leader()
    listed = calls.ListVersionsRequest(area=area, span=calls.Span(limit=1000))
    wanted = calls.FetchRequest(digests=[study.ask("ListVersions", listed).items[0].digest])
    try:
        return study.ask("Fetch", wanted).payloads[0] == payload, "the backup was mended"
    except Failed as failed:
        return code != 0, (
            f"the repeated `back-up` exited {code} and mended nothing. After a restore, version"
            f" {version} of {area} is {failed}"
        )


main(check)
