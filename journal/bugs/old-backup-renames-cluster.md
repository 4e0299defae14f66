# old-backup-renames-cluster

State: fixed. Rank 3.

- **Found by:** a model tester, on the fix of [nameless-trial-outranks-live](nameless-trial-outranks-live.md), which brought it in.
- **How it showed:** 0.2.0 was backed up, given a fourth replica, and upgraded. That backup was later restored on two replicas. The third came back on its old disk and waited for ever, where it should catch up. One that had run on didn't exit.
- **Cause:** An unnamed log is named after its members. The upgrade and the restore saw other members, so they gave two names.
- **Fix:** A replica [gives way](../identity.md) to a restored cluster of a later era that has it as a member, runs, and has taken so many of its voters that the rest are no majority. Neither may have a minted identity.
  One that runs looks for that every second, while another cluster answers it, and exits.
- **Cost:** An old backup holds nothing that tells it from a trial's. So the replica keeps its log, as `left-IDENTITY.log`.
- **Test:** `a_backup_from_before_the_upgrade_with_other_members_shuts_out_no_replica`, in `crates/simulation/tests/scenarios/unnamed.rs`, which was an expected failure, and the test after it.
