# damaged-page-lets-backup-go-back

State: fixed. Rank 2.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** Every disk was rolled back, and one old page of events was damaged in the replica. The next backup replaced the longer history, with exit 0.
- **Cause:** The search for the backup's last event read the whole history, and a failure of it counted as a find.
- **Fix:** The search stops at that event's revision, and takes each page from either folder. If it still fails, the earlier log is set aside.
  A page that is lost for good doesn't switch the guard off, since later searches stop before it.
- **Cost:** None.
- **Test:** `a_backup_outlasts_a_rollback_of_every_disk_though_the_replicas_history_is_damaged` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix. So was `a_backup_outlasts_a_rollback_of_every_disk_though_old_pages_are_lost_for_good`.
