"""docs/pool.md: `drain` succeeds only on the drained machine's word, and `--empty` works in a pool of two.

A stopped area lets its machine restart, but not leave. A machine that is down gives no word.
Each machine also feeds its service manager's watchdog, for which a socket stands in.
"""

import os
import socket

from harness import TOP, main
from harness.pooled import running


def check():
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(str(TOP / "notify"))
    manager.settimeout(60)
    os.environ["NOTIFY_SOCKET"] = str(TOP / "notify")
    pool, _ = running(machines=2, areas=2, buses="30-40")
    outcomes = {"the watchdog": manager.recv(99).strip() == b"WATCHDOG=1"}

    def drain(step, code, words, *options):
        done = pool.pool("m1", "drain", "m2", *options, check=False)
        outcomes[step] = done.returncode == code and words in done.stdout + done.stderr

    pool.pool("m1", "stop", "a002")
    drain("a restart beside a stopped area", 0, "a002 has no process")
    drain("a removal beside it", 1, "a002: it is stopped", "--empty", "--patience=10")
    pool.pool("m1", "start", "a002")
    drain("a removal", 0, "m1 has all that m2 holds", "--empty")
    pool.stop("m2")
    pool.expect("its loss", lambda: not pool.state_of("m1")["machines"]["m2"]["up"])
    drain("a machine that is down", 1, "no machine hears it", "--empty")
    wrong = [step for step, holds in outcomes.items() if not holds]
    return not wrong, f"of {len(outcomes)} steps, these went wrong: {wrong}"


main(check)
