# cut-and-restart-blocks-backups

State: fixed. Rank 3.

- **Found by:** a model developer.
- **How it showed:** As cut-leader-blocks-backups, but the replica restarts before the next backup. By reading, so it is with another replica that started after the one that was backed up.
- **Cause:** The log doesn't record what was committed, so this looked just like a rollback of every disk, after which the backup is the only copy.
- **Fix:** A replica notes how far it has applied in `committed`, and a backup keeps that. The next must hold the last event up to there. If it lacks only later ones, the earlier log is set aside. This replaces the backup's list of starts.
- **Cost:** One small unsynced write in 20 ms at most. The note can be behind. If every disk is rolled back to within that gap, the backup goes on with a warning, and the lost end is only in `overwritten-*.log`.
- **Test:** `backups_go_on_after_a_cut_and_a_restart` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix. `a_backup_outlasts_a_rollback_of_every_disk_by_one_write` guards the other side.
