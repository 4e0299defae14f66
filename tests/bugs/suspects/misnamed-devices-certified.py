#!/usr/bin/env python3
"""A running area's devices.csv is replaced by the same list named Devices.csv, which `flexgate validate` refuses.

--control keeps the name.
"""

import time

from lib import CONTROL, TOP, Cluster, expect, main, records, until


def check():
    cluster = Cluster(with_ties=False)
    cluster.go_live()
    area = cluster.areas[0]
    before = cluster.admin.setpoints(area, cluster.gate()).periods
    devices = TOP / area / "input/devices.csv"
    listed = devices.read_text()
    devices.unlink()
    cluster.deliver(area, "devices.csv" if CONTROL else "Devices.csv", listed)
    print(
        "validate:", cluster.flexgate("validate", devices.parent, check=False).stderr.strip()[-150:]
    )
    time.sleep(2)
    until(lambda: cluster.has_summary(area), 10)
    cycle = cluster.gate()
    part = cluster.admin.setpoints(area, cycle)
    result = expect(
        "its result", lambda: (it := cluster.view(area).status.last_report).cycle == cycle and it
    ).verification
    peak, was = (max(abs(it.p_mw) for it in periods) for periods in (part.periods, before))
    line = (
        f"on {part.basis.WhichOneof('kind')}, {records.Verdict.Name(result.verdict)}; its largest setpoint is {peak:.3f} MW, "
        f"and was {was:.3f}; refused {cluster.status(area)['refused']}"
    )
    return not part.basis.HasField("summary") or peak > was / 2, line


main(check)
