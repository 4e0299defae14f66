"""The archive's disk is full for the second or two in which one schedule is verified. The state's disk is fine."""

import json
import time

from harness import CONTROL, TOP, http, main, records, until
from harness.deployed import Deployed
from harness.mounts import fill, small_disk

A = "a001"


def check():
    c = Deployed()
    archive = TOP / A / "archive"
    small_disk(archive, "40m")
    c.go_live(["scheduler-1"])
    filler = None if CONTROL else fill(archive)
    cycle = c.gate()
    report = c.result(A, cycle, 10)
    time.sleep(1)
    health, status = c.health(A)[0], http(c.api[A], "/status", c.token(A))[1]
    if filler:
        filler.unlink()
    if not c.admin.setpoints(A, cycle).basis.HasField("summary"):
        return True, "the area made no summary that it could not archive"
    report = report or c.result(A, cycle)
    time.sleep(5)
    c.feed()
    c.wait_for_summaries()
    c.result(A, c.gate())
    file = archive / f"cycle-{cycle}.proof"
    if until(lambda: c.flexgate("reprove", file, check=False).returncode == 0, 10):
        return True, "the named summary was archived, and proves again"
    kept = any((TOP / A / "state/proofs").glob(f"{cycle:020}-*"))
    return False, (
        f"cycle {cycle} named a summary ({records.Verdict.Name(report.verification.verdict)}), but a cycle later "
        f"{file.name} is not in the archive, {'though' if kept else 'nor is'} its proof in state; "
        f"/health was {health}, with warnings {json.loads(status)['warnings']}"
    )


main(check)
