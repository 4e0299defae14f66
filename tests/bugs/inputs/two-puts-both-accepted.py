"""Two senders PUT at once: a devices.csv without some device, and an outages.csv that names it. Each is valid only alone.

--control sends them one after the other.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, TOP, Cluster, Stuck, free_port, http, main, until
from harness.formats import rows_in


def check():
    cluster = Cluster(with_ties=False)
    area, port = cluster.areas[0], free_port()
    config = TOP / area / "config.toml"
    config.write_text(f'listen = "127.0.0.1:{port}"\n' + config.read_text())
    cluster.go_live()
    token = cluster.token(area)

    def put(name, text):
        status, said = http(port, f"/inputs/{name}", token, text, patience_s=None)
        if not status:
            raise Stuck(said)
        return status

    whole = cluster.held(area, "devices.csv")
    gone = next(it["id"] for it in rows_in(whole) if it["kind"] == "solar")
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
