# removed-replica-forks-grown

State: fixed, but for `former-cluster-returns`. Rank 1.

- **Found by:** a model tester, on this round's fixes.
- **How it showed:** Replica 3 of three was removed, and the cluster grew to five. It booted again, and replicas 1 and 2 lost their disks. Those three served as the old cluster, denied an acknowledged version and published a second schedule. After a power cut the others took that log, so the loss was for good.
- **Cause:** The fix of `grown-cluster-forks` covers only present voters. The removed replica still names the first three, so all seem to have answered.
- **Fix:** Each replica keeps a *landmark* beside its key: the latest change of members that it saw committed. No log that ends before a
  voter's landmark is joined. If most voters have lost their landmarks too, the rest wait for an override. Waiting for every replica in the config
  was dropped: the manual's own replacement leaves removed ones there, and they would block a power-up. The model showed that a removal must wait for
  the landmarks of a majority, since the one that leaves may be wiped.
- **Cost:** New machines under most of the old numbers need one `admin force-join`. A change of voters waits for one more sync.
- **Test:** The two `a_removed_replica_and_…` tests in `crates/simulation/tests/scenarios/former_members.rs`, seen to fail without the fix. `crates/registry/src/rule/members_model.rs`
  goes through any four changes, with removed replicas stale or wiped, and checks that it forks without the rule. The tester's script holds in all four forms.
