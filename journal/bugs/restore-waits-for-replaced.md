# restore-waits-for-replaced

State: fixed. Rank 2.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** After a restore of a backup from before a replacement, every replica waited for the machine that was gone.
- **Cause:** A start needs all of the log's voters, or a running majority.
- **Fix:** If a majority answers, and all that answer hold the same backup, just restored, they join after 10 s. `restore` lists the backup's members, and the manual says which changes to repeat. This case is outside the model check.
- **Cost:** None.
- **Test:** `a_restore_does_not_wait_for_a_replica_that_has_been_replaced` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
