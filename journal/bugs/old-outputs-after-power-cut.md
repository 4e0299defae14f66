# old-outputs-after-power-cut

State: fixed. Rank 1.

- **Found by:** the manual admitted it, and a model tester showed it on `3027a093`.
- **How it showed:** With `outputs` on a file system of its own, rows that a switching had made unsafe were back after a power cut: 125%.
- **Cause:** Output files were never synced.
- **Fix:** A writing that replaces or withdraws live rows is followed by a sync of the folder and its files. So is a stop for a cause. To sync before the rename was rejected, since a slow disk would then hold up a withdrawal.
- **What remains:** A cut during the sync is as a cut just before the change. Files that are put back from a backup show no sign of it.
- **Cost:** Up to seven syncs for each correction. A new cycle's files and a trial's have none.
- **Test:** `tests/bugs/gateway/old-outputs-after-power-cut.py`, which fails on 0.6.0.
