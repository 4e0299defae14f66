# replica-starts-on-backup

State: fixed. Rank 2.

- **Found by:** a model tester, on `cf65e74`.
- **How it showed:** Replicas that were started on copies of a backup folder served the log that an earlier release had left there.
- **Cause:** Nothing looked for a backup's own logs.
- **Fix:** A replica refuses a state folder that has one.
- **Cost:** None.
- **Test:** `a_backup_is_refused_as_a_state_folder` in `crates/registry/tests/process.rs`, seen to fail without the fix.
