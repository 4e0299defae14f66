# backup-strands-last-copy

State: fixed. Rank 1.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** The only store lost three cycles that a backup held. After one more backup, `restore` named no damage and didn't bring them back.
- **Cause:** The new log counts them as moved. Pruning kept their bytes, but `restore` skipped all that had moved.
- **Fix:** `back-up` first reads every bundle that has moved since the backup's log. If the stores have lost one, it fails and the backup stands. If they don't answer, it sets that log aside, and `restore` names it.
- **Cost:** Those bundles are read once more. After such a loss, backups need a new folder. One that can't reach the stores grows by a log each time.
- **Test:** `tests/bugs/saved/backup-strands-last-copy.py`, which failed without the fix.
