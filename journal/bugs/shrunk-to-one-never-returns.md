# shrunk-to-one-never-returns

State: open. Rank 3.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** After a cluster had shrunk to one replica, a restart waited for those that were removed.
- **Cause:** Since the fix of `grown-from-one-rolls-back`, a lone voter waits for every replica in its config. `remove-replica` doesn't say so.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** `tests/bugs/history/shrunk-to-one-never-returns.py`. It is an expected failure.
