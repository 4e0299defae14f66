# cut-and-override-block-backups

State: fixed. Rank 3.

- **Found by:** a model tester, on `55ec382`.
- **How it showed:** A leader that is cut off is backed up, and the others go on by an override that loses nothing. Later backups to that folder are refused.
- **Cause:** A backup lets its uncommitted end be overwritten only within one era.
- **Fix:** The rule is the same across eras. A log that lacks an event that the backup knew to be committed is still refused.
- **Cost:** If an override or a restore loses only what the backup didn't yet know to be committed, the next backup goes on with a warning, and that end is only in `overwritten-*.log`.
- **Test:** `backups_go_on_after_a_cut_and_an_override` in `crates/simulation/tests/scenarios/backups.rs`, seen to fail without the fix.
