# restore-keeps-damaged-packs

State: fixed. Rank 1.

- **Found by:** a model tester, on `0e0760a`.
- **How it showed:** With only the log moved away, `restore` exited 0 and left damaged packs in place of the backup's sound ones.
- **Cause:** It skipped whatever had a record's head in the target.
- **Fix:** It checks every byte that the target has, writes again what is damaged, and removes `whole-pages`. So a restore that was interrupted can be repeated.
- **Cost:** None.
- **Test:** `a_restore_trusts_nothing_that_is_left_in_the_folder` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
