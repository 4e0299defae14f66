"""A real area's uplink carries 256 kbit/s, so its summary of about 170 kB needs 6 s. Nothing fails, and the gate stays open.

--control has the same link, but the area's config lists one replica, so it can't move.
"""

import time

from harness import CONTROL, Stuck, expect, main, until
from harness.narrow import Narrow

PATIENCE_S = 45


def check():
    c = Narrow(replicas=5, real=2, periods=96)
    c.feed_for(c.first_start)
    c.start("a002")
    c.start_far("a001", 0.256, c.members[:1] if CONTROL else c.members)
    status = lambda n: c.overview().areas[n]
    expect("the area to start", lambda: status(0).incarnation, 30)
    began = time.monotonic()
    expect("its neighbour's summary", lambda: status(1).basis.HasField("summary"), 30)
    is_saved = until(lambda: status(0).basis.HasField("summary"), PATIENCE_S, 0.5)
    facts = (
        f"{time.monotonic() - began:.0f} s, in which its link carried {c.carried_mb('a001'):.2f} MB"
    )
    if is_saved:
        return (
            True,
            f"a summary of {status(0).last_version.bytes / 1e6:.2f} MB was saved after {facts}",
        )
    if not any((c.state("a001") / "proofs").iterdir()):
        raise Stuck("the area has made no summary")
    warnings = c.log("a001").count("WARN") + c.log("a001").count("ERROR")
    return False, f"no summary was saved in {facts}; its log has {warnings} warnings"


main(check)
