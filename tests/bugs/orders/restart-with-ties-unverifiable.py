"""An area has four ties, whose last switches the registry has long had. It is killed before a gate, and started after it.

Its disk and its input are intact. --control has reported no switch. $TIES and $DELAY_MS (15, each way) change the set-up.
"""

import os
import time

from harness import CONTROL, TOP, Cluster, Stuck, expect, iso, main, records, rows


def check():
    cluster = Cluster(with_ties=False)
    area, neighbour = cluster.areas
    branches = {f"t{n}": 30 + n for n in range(1, int(os.environ.get("TIES", 4)) + 1)}
    for tie in branches:
        cluster.flexgate("admin", "add-tie", tie, "--feeder", area, "--neighbour", neighbour)
    head = 'folder = "input"\nstate = "state"\n' + "".join(
        f'[[ties]]\ntie = "{t}"\nbranch = {b}\n' for t, b in branches.items()
    )
    delay_s = float(os.environ.get("DELAY_MS", 15)) / 1000
    cluster.configure(area, head, addresses=cluster.delayed(area, delay_s))
    cluster.feed()
    cluster.start(*cluster.schedulers, area)
    if not CONTROL:
        cluster.deliver(
            area,
            "ties.csv",
            "time,tie,feeder\n"
            + "".join(f"{iso(time.time() - 86400)},{t},{area}\n" for t in branches),
        )
        are_saved = lambda: all(area in it.reports for it in cluster.view(area).ties.values())
        expect("the switches to be saved", are_saved, 40)
    results = []
    for _ in range(3):
        cluster.feed()
        cluster.wait_for_summaries(area)
        cluster.stop(area)
        cycle = cluster.gate()
        if not cluster.admin.setpoints(area, cycle).basis.HasField("summary"):
            raise Stuck("the schedule doesn't name its summary")
        cluster.start(area)
        result = expect(
            "its result",
            lambda: (it := cluster.view(area).status.last_report).cycle == cycle and it,
            40,
        ).verification
        time.sleep(2)
        results.append(
            (
                result.verdict == records.VERDICT_PASSED,
                result.detail,
                len(rows(TOP / area / "state/outputs/now.csv")),
            )
        )
    passed, detail, outputs = min(results)
    return passed, f"{sum(it[0] for it in results)} of 3 restarts passed" + (
        "" if passed else f'; the others say "{detail}", and have {outputs} outputs'
    )


main(check)
