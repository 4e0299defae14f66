# rollback-overwrites-backup

State: fixed. Rank 1.

- **Found by:** a model tester, on `cf65e74`.
- **How it showed:** Every disk was rolled back, and the next backup replaced a longer history, with exit 0.
- **Cause:** Within an era only the backup's snapshot was compared, since later entries may never have been committed.
- **Fix:** The backup's last event must be in the new log, always.
- **Cost:** A backup of a leader that was cut off can hold entries that were never committed. See cut-leader-blocks-backups.
- **Test:** `a_backup_outlasts_a_rollback_of_every_disk` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
