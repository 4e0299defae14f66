"""An area's machine loses power 7 s after its summary is acknowledged, and the gate closes while it boots.

--control lets the disk settle before the cut.
"""

import time

from harness import CONTROL, TOP, Cluster, Stuck, expect, main, records
from harness.mounts import Disk


def check():
    cluster = Cluster(with_ties=False)
    area = cluster.areas[0]
    config = TOP / area / "config.toml"
    config.write_text('archive = "archive"\n' + config.read_text())
    cluster.feed()
    disk = Disk(area)
    cluster.start(*cluster.schedulers, *cluster.areas)
    cluster.wait_for_summaries()
    time.sleep(7)
    if CONTROL:
        disk.settle()
    cluster.stop(area)
    disk.cut_power()
    cycle = cluster.gate()
    if not cluster.admin.setpoints(area, cycle).basis.HasField("summary"):
        raise Stuck("the schedule doesn't name its summary")
    cluster.start(area)
    result = expect(
        "its result",
        lambda: (it := cluster.view(area).status.last_report).cycle == cycle and it,
        40,
    ).verification
    time.sleep(1)
    audit = cluster.flexgate(
        "audit",
        cluster.ended(cycle).schedule.id,
        "--proof",
        f"{area}/archive/cycle-{cycle}.proof",
        check=False,
    )
    verdict = records.Verdict.Name(result.verdict)
    line = f"the schedule names its summary; {verdict} {result.detail}; audit --proof exits {audit.returncode} {audit.stderr.strip()[-90:]}"
    return result.verdict == records.VERDICT_PASSED and audit.returncode == 0, line


main(check)
