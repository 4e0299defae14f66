#!/usr/bin/env python3
"""An area with two ties is cut off for 15 s. One tie switches, then the other, and the first switches back. Each switch is PUT as it happens.

--control has no cut, and the same requests.
"""

import time
import urllib.request

from lib import CONTROL, TOP, Cluster, Link, expect, free_port, iso, main, records, until


def check():
    cluster = Cluster(areas=3)
    left, area, right = cluster.areas
    links, port = [Link(it) for it in cluster.ports.values()], free_port()
    cluster.configure_area(area, ports=[it.port for it in links])
    config = TOP / area / "config.toml"
    config.write_text(f'listen = "127.0.0.1:{port}"\n' + config.read_text())
    cluster.go_live()
    headers = {"Authorization": "Bearer " + (TOP / area / "state/api-token").read_text().strip()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for link in [] if CONTROL else links:
        link.up.clear()
    wanted = {}
    for tie, feeder in ("t001", area), ("t002", right), ("t001", left):
        body = f"time,tie,feeder\n{iso(time.time())},{tie},{feeder}\n".encode()
        try:
            opener.open(
                urllib.request.Request(
                    f"http://127.0.0.1:{port}/inputs/ties.csv", body, headers, method="PUT"
                )
            )
            wanted[tie] = feeder
        except urllib.error.HTTPError as error:
            print(tie, "was refused:", error.read().decode())
        time.sleep(5)
    for link in links:
        link.up.set()
    feeders = lambda: {
        name: it.feeder for name, it in cluster.view(area).ties.items() if name in wanted
    }
    if until(lambda: feeders() == wanted, 15):
        return True, f"the registry has every switch that got 200: {wanted}"
    cluster.wait_for_summaries()
    cycle = cluster.gate()
    result = expect(
        "its result", lambda: (it := cluster.view(area).status.last_report).cycle == cycle and it
    ).verification
    return False, (
        f"each got 200, and the registry has {feeders()} for {wanted}; the next schedule has {area} on "
        f"{cluster.admin.setpoints(area, cycle).basis.WhichOneof('kind')}, {records.Verdict.Name(result.verdict)}"
    )


main(check)
