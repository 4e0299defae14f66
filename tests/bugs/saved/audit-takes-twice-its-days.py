"""While moves keep coming, the audit goes round much more slowly than `audit_days` says.

A second stands for three days: a move comes each second, and `audit_days` is 30 s.
--control: no further moves come after the first ten.
"""

import time

from harness.old_history import Bucket, play, set_stores
from harness.script import CONTROL, main
from harness.study import Study

AUDIT_S, WATCHED_S = 30, 100


def check():
    bucket, more = Bucket(), f"audit_days = {AUDIT_S / 86400}"
    study = Study(1, prepare=lambda it: set_stores(it, [bucket], more=more))
    play(study, 4)
    began = time.time()
    for second in range(WATCHED_S):
        if second < 10 or not CONTROL:
            play(study, 1)
        time.sleep(max(0, began + second + 1 - time.time()))
    reads = {}
    for at, method, key, span in bucket.calls:
        if method == "GET" and key.startswith("bundles/") and not span:
            reads.setdefault(key, []).append(at)
    gaps = [max(b - a for a, b in zip(it, [*it[1:], time.time()])) for it in reads.values()]
    late = sum(it > 1.4 * AUDIT_S for it in gaps)
    return not late, (
        f"the longest that a bundle went unread is {max(gaps) / AUDIT_S:.2f} times `audit_days`, and"
        f" {late} of {len(gaps)} waited over 1.4 times"
    )


main(check)
