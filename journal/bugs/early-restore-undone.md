# early-restore-undone

State: fixed. Rank 1.

- **Found by:** a model tester, on `33974ee`.
- **How it showed:** A backup was restored into spare folders. The old cluster then had an override, and was given up. One of its disks
  later undid what the restored cluster had saved.
- **Cause:** The era dated from when `restore` ran, so the override's outranked it.
- **Fix:** Restored replicas begin an era again as they first join.
- **Cost:** None.
- **Test:** `a_restore_that_was_made_ahead_of_need_outranks_a_later_override` in `crates/simulation/tests/scenarios/backups.rs`, seen to
  fail without the fix.
