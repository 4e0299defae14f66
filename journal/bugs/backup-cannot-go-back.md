# backup-cannot-go-back

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** The new program backed up an old replica in a form that the old program couldn't restore, and converted old backups in place.
- **Cause:** A backup's log was always written in the present format, over the earlier one.
- **Fix:** `back-up` refuses a log of an earlier release, and names the remedy. It never touches the `raft.log` of an earlier release's backup, and only adds packs beside it.
- **Cost:** Back up before an upgrade with the old program.
- **Test:** `an_old_backup_restores_and_takes_a_later_one` in `crates/flexgate/tests/upgrade/exchange.rs`, not seen to fail without the fix.
