"""docs/pool.md: a reader of `GET /events` that connects at any moment ends with the rows that the files have.

Areas are stopped, retired, revoked and moved, and then every machine restarts. Readers come and go meanwhile, at seeded
moments, and one more is away from before each step until after it. With `--control` the areas only move.
"""

import http.client
import random
import threading
import time
from contextlib import suppress
from json import loads

from harness import CONTROL, TOP, main, rows_in, until
from harness.formats import rows_if_any
from harness.pooled import homes, running


class Reader:
    def __init__(self, pool, seed):
        self.pool, self.random, self.told = pool, random.Random(seed), {}

    def listen(self, is_done):
        with suppress(OSError, http.client.HTTPException):
            machine = self.random.choice(self.pool.machines)
            with self.pool.open(machine, "GET", "/events", patience_s=10) as stream:
                for line in stream:
                    if line.startswith(b"data: ") and line.endswith(b"\n"):
                        self.take(loads(line[6:]))
                    if is_done():
                        return

    def take(self, event):
        area, incarnation = event["area"], event["incarnation"]
        if "now" in event and incarnation >= self.told.get(area, (0,))[0]:
            self.told[area] = incarnation, rows_in(event["running"]) + rows_in(event["now"])

    def come_and_go(self, is_over):
        while not is_over.wait(self.random.uniform(0, 2)):
            end = time.monotonic() + self.random.uniform(0, 2)
            self.listen(lambda end=end: time.monotonic() > end)

    def wrong(self):
        return [it for it in self.pool.areas if self.told.get(it, (0, []))[1] != in_files(it)]

    def catch_up(self):
        """Gives the areas whose rows it still has wrong after a long listen."""
        end = time.monotonic() + 40
        while self.wrong() and time.monotonic() < end:
            self.listen(lambda: not self.wrong() or time.monotonic() > end)
        return self.wrong()


def in_files(area):
    """The rows of the copy that names the highest incarnation."""
    names = [f"m?/{it}/state/outputs/incarnation" for it in (area, f".retired/{area}.*")]
    with suppress(OSError, ValueError):
        found = (file for name in names for file in TOP.glob(name))
        folder = max(found, key=lambda it: int(it.read_text())).parent
        return rows_if_any(folder / "running.csv") + rows_if_any(folder / "now.csv")
    return []


def check():
    pool, _ = running(areas=5, buses="30-40")
    is_over, restless = threading.Event(), [Reader(pool, it) for it in range(4)]
    threads = [threading.Thread(target=it.come_and_go, args=[is_over]) for it in restless]
    for it in threads:
        it.daemon = True
        it.start()

    def restart():
        pool.pool("m1", "stop", "a004")
        pool.expect("its withdrawal", lambda: not in_files("a004"))
        pool.stop(*pool.machines)
        pool.start(*pool.machines)
        pool.expect(
            "the rest to run", lambda: pool.state_of()["areas"].get("a005", {}).get("active")
        )

    revoke = ["admin", "revoke", "area:a003", "--ca", "ca", "--note", "stolen"]
    steps = [
        ("a move", None, lambda: pool.pool("m1", "move", "a005", homes(pool, "a005")[1])),
        ("a stop", "a001", lambda: pool.pool("m1", "stop", "a001")),
        ("a retirement", "a002", lambda: pool.pool("m1", "retire", "a002")),
        ("a revocation", "a003", lambda: pool.flexgate(*revoke)),
        ("a stop and a restart", "a004", restart),
    ]
    for name, withdrawn, step in steps[: 1 if CONTROL else None]:
        away = Reader(pool, name)
        if wrong := away.catch_up():
            return False, f"before {name}, a new reader had the wrong rows of {wrong}"
        step()
        if withdrawn and not until(lambda area=withdrawn: not in_files(area), 60):
            return False, f"after {name}, the files of {withdrawn} keep their rows"
        if wrong := away.catch_up():
            return False, f"a reader that was away for {name} has the wrong rows of {wrong}"
    is_over.set()
    for it in threads:
        it.join()
    wrong = [it.catch_up() for it in restless]
    return not any(wrong), f"the readers that came and went have the wrong rows of {wrong}"


main(check)
