# cut-and-restart-blocks-backups

State: open. Rank 3.

- **Found by:** a model developer.
- **How it showed:** As cut-leader-blocks-backups, but the replica restarts before the next backup. By reading, so it is with another replica that started after the one that was backed up.
- **Cause:** The log doesn't record what was committed, so this looks just like a rollback of every disk, after which the backup is the only copy.
- **Fix:** None. It needs the commit index on disk.
- **Cost:** None.
- **Test:** `backups_go_on_after_a_cut_and_a_restart` in `crates/simulation/tests/scenarios/backups.rs`. It is an expected failure.
