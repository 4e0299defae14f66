# old-backup-renames-cluster

State: open. Rank 3.

- **Found by:** a model tester, on the fix of [nameless-trial-outranks-live](nameless-trial-outranks-live.md), which brought it in.
- **How it showed:** 0.2.0 was backed up, given a fourth replica, and upgraded. That backup was later restored on two replicas. The third came back on its old disk and waited for ever, where it should catch up. One that had run on didn't exit.
- **Cause:** An unnamed log is named after its members. The upgrade and the restore saw other members, so they gave two names.
- **Fix:** None was tried. An old backup holds nothing that tells it from a trial's. The fix that brought this in stays, since its bug could lose data and this one is safe. The upgrade's first step now takes the backup after any change of members.
- **Cost:** None.
- **Test:** `a_backup_from_before_the_upgrade_with_other_members_still_shuts_out_a_replica`, in `crates/simulation/tests/scenarios/unnamed.rs`, is expected to fail. The test before it is its control.
