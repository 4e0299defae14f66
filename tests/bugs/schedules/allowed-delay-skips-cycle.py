"""Gates close 20 s ahead. `admin delay` is given 25 s, which is well within the registry's limit of 120.

Every process's clock is moved together, to just before a gate. --control delays by 5 s.
"""

import os
import time

from harness import CONTROL, TOP, Cluster, expect, main


def check():
    start = (int(time.time()) // 900 + 2) * 900
    (TOP / "offset").write_text(str(start - 20 - 15 - time.time()))
    os.environ["FLEXGATE_CLOCK_OFFSET_FILE"] = str(TOP / "offset")
    cluster = Cluster(
        with_ties=False,
        first_start=start,
        scheduler_config="[clock]\nlead_s = 20\npublish_within_s = 10",
    )
    cluster.go_live()
    done = cluster.flexgate(
        "admin", "delay", 1, "--seconds", 5 if CONTROL else 25, "--note", "a straggler", check=False
    )
    said = (done.stdout + done.stderr).strip()
    published = expect("cycle 1 to end", lambda: cluster.ended(1), 60).HasField("schedule")
    return (
        published,
        f"`admin delay` exited {done.returncode} ({said}), and the cycle was {'published' if published else 'skipped for every area'}",
    )


main(check)
