# fast-clock-undoes-restore

State: open. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** A replica's clock was an hour fast at a `force-join`. After a later restore, one old disk returned, and a version saved since was lost on all three.
- **Cause:** An era is taken from one replica's clock, and the backup doesn't know of it.
- **Fix:** Not yet tried.
- **Cost:** None.
- **Test:** `tests/bugs/history/fast-clock-undoes-restore.py`. It is an expected failure.
