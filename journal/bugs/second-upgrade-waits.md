# second-upgrade-waits

State: fixed. Rank 3.

- **Found by:** a model tester, on `64223a7`.
- **How it showed:** An upgrade was taken back by 0.2.0's backup, after a replica had been replaced. At the next upgrade every replica waited.
- **Cause:** That release's restore begins no era and leaves `landmark`, so it looks like a rollback of every `state` folder.
- **Fix:** A landmark is passed over if every voter's log is an earlier release's, and those voters are most of its members. The cluster goes on in a later era. If most members were replaced meanwhile, the file must still be deleted, as the manual says: see [the limits](../limits.md).
- **Cost:** None.
- **Test:** `an_upgrade_that_was_taken_back_leaves_no_landmark_to_wait_for` in `crates/registry/src/rule/tests.rs`, seen to fail without the fix. Also `tests/bugs/serving/second-upgrade-waits.py`, which is skipped without `OLD_FLEXGATE`.
- **Since 0.6.0:** The script is gone, since it ran 0.3.0 beside this program or after it. The fix stays.
