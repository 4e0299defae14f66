# cut-leader-blocks-backups

State: fixed. Rank 3.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** A backup caught a cut-off leader's entry that was never committed. Every later backup to that folder failed.
- **Cause:** The fix of rollback-overwrites-backup asked for the backup's last event, committed or not.
- **Fix:** Within an era, a backup goes on without events that it didn't know to be committed: see [cut-and-restart-blocks-backups](cut-and-restart-blocks-backups.md). The earlier log is kept as `overwritten-*.log`.
- **Cost:** One small file for each such cut.
- **Test:** `backups_go_on_after_one_of_a_leader_that_was_cut_off` in `crates/simulation/tests/scenarios/backups.rs`.
