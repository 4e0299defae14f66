"""A stray file in a bulk delivery to a pool costs its area nothing.

The tar file has a valid list and the export's `manifest.json`, which the area's folder ignores. With `--control` that is `manifest.txt`.
"""

import time

from harness import CONTROL, TOP, Stuck, main, say, until
from harness.pooled import homes, pack, running

AREA, NAME = "a001", "manifest.txt" if CONTROL else "manifest.json"


def check():
    pool, _ = running()
    text = '{"files": 1}\n'
    pool.expect("a summary", lambda: pool.has_summary(AREA))
    (TOP / homes(pool, AREA)[0] / AREA / "input" / NAME).write_text(text)
    time.sleep(13)
    if trouble := pool.state_of()["areas"][AREA]["trouble"]:
        raise Stuck(f"the folder doesn't ignore it: {trouble}")
    say(pool.post(pack({f"{AREA}/outages@1.csv": "id\n", f"{AREA}/{NAME}": text})))
    time.sleep(15)
    has_summary = until(lambda: pool.has_summary(AREA), 20)
    trouble = pool.state_of()["areas"][AREA]["trouble"]
    if not has_summary and "manifest" not in str(trouble):
        raise Stuck(f"it has no summary: {trouble}")
    return bool(has_summary), f"it has a summary: {bool(has_summary)}; trouble: {trouble}"


main(check)
