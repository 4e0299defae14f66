#!/usr/bin/env python3
"""Two senders PUT at once: a devices.csv without some device, and an outages.csv that names it. Each is valid only alone.

--control sends them one after the other.
"""

import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from lib import CONTROL, TOP, Cluster, Stuck, free_port, main, rows, until


def check():
    cluster = Cluster(with_ties=False)
    area, port = cluster.areas[0], free_port()
    config = TOP / area / "config.toml"
    config.write_text(f'listen = "127.0.0.1:{port}"\n' + config.read_text())
    cluster.go_live()
    headers = {"Authorization": "Bearer " + (TOP / area / "state/api-token").read_text().strip()}
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def put(name, text):
        try:
            return opener.open(
                urllib.request.Request(
                    f"http://127.0.0.1:{port}/inputs/{name}", text.encode(), headers, method="PUT"
                )
            ).status
        except urllib.error.HTTPError as error:
            return error.code

    file = TOP / area / "input/devices.csv"
    whole, gone = file.read_text(), next(it["id"] for it in rows(file) if it["kind"] == "solar")
    without = "".join(line for line in whole.splitlines(True) if not line.startswith(gone + ","))
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        for round_ in range(1, 1501):
            if [put("outages.csv", "id\n"), put("devices.csv", whole)] != [200, 200]:
                raise Stuck("the first files were refused")
            if list(pool.map(put, ["devices.csv", "outages.csv"], [without, f"id\n{gone}\n"])) == [
                200,
                200,
            ]:
                refused = until(lambda: cluster.status(area)["refused"], 3)
                return (
                    False,
                    f"in round {round_} both got 200; refused {refused}; it has {'a' if cluster.has_summary(area) else 'no'} summary",
                )
    return True, f"one of the two got 422 in each of {round_} rounds"


main(check)
