"""A client leaves connections open, and sends nothing, on the area's metrics port (--api: its local API, with no token).

The area has the limit on open files that its unit in deploy/ gives it.
"""

import resource
import socket
import sys
import time
from contextlib import suppress

from harness import CLEANUP, CONTROL, PERIOD_S, expect, main, records, unix, until
from harness.deployed import Deployed

A = "a001"
IDLE_S = 45  # Longer than the usual time-outs for a request's head.


def check():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    c = Deployed()
    c.go_live(["scheduler-1"])
    first = c.gate()
    expect("outputs", lambda: c.result(A, first) and c.now_rows(A), 40)
    port = (c.api if "--api" in sys.argv else c.metrics)[A]
    held = 0
    for _ in range(100 if CONTROL else 1100):
        with suppress(OSError):
            CLEANUP.enter_context(socket.create_connection(("127.0.0.1", port), timeout=0.2))
            held += 1
    time.sleep(IDLE_S)
    c.feed()
    c.declare("a002", 2.2)
    c.meter(A, 2.3)
    is_declared = until(lambda: abs(c.fallback(A) - 2.3) < 1e-6, 10)
    until(lambda: c.has_summary(A), 10)
    cycle = c.gate()
    report = c.result(A, cycle)
    has_outputs = until(
        lambda: c.now_rows(A) and unix(c.now_rows(A)[0]["time"]) == c.first_start + PERIOD_S, 5
    )
    verdict = report and records.Verdict.Name(report.verification.verdict)
    line = (
        f"{IDLE_S} s after {held} idle connections: reading {'declared' if is_declared else 'NOT declared'}, "
        f"result {verdict} {report and report.verification.detail[:110]!r}, "
        f"{'outputs written' if has_outputs else 'NO outputs'}, /health {c.health(A)[0]}"
    )
    return bool(is_declared and has_outputs and verdict == "VERDICT_PASSED"), line


main(check)
