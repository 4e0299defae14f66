# next-backup-ends-way-back

State: fixed. Rank 1.

- **Found by:** a model tester, on `c7389557`. No release had it.
- **How it showed:** The first backup after an upgrade replaced both of 0.4.0's logs, so that release could restore nothing.
- **Cause:** The log's version rose to 7, and the names of a backup's files stayed those of 6.
- **Fix:** The names are made from the log's version, and every earlier version's files are read in turn.
- **Cost:** As after earlier upgrades, a folder that holds an old release's log is not pruned. Begin a new one once you won't go back.
- **Test:** `a_backup_with_two_old_logs_restores_and_takes_a_later_one` in `crates/flexgate/tests/upgrade/exchange.rs`, which was not run
  without the fix. The tester's script was, and failed.
