# backup-strands-last-copy

State: open. Rank 1.

- **Found by:** a model that tested the fixes of [last copies](../last-copies.md).
- **How it showed:** The only store lost three cycles that a backup held. After one more backup, `restore` named no damage and didn't bring them back.
- **Cause:** The new log counts them as moved. Pruning kept their bytes, but `restore` skipped all that had moved.
- **Fix:** None yet.
- **Test:** `tests/bugs/saved/backup-strands-last-copy.py`.
