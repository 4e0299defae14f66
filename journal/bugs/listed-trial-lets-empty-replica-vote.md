# listed-trial-lets-empty-replica-vote

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** A listed spare ran a trial of one. A live replica that had lost its log reached only that one, and joined it. It then voted in the live cluster, and 19 versions were lost.
- **Cause:** Any running majority would do, though its log didn't name the replica. The fix of rehearsal-landmark-stops-live then took the true landmark for a stray.
- **Fix:** Clusters' names keep it from voting in another. But it would have been stuck in the trial. So a log that doesn't name the replica must name most of the others in its config, and so must one that
  replaces a later log. A replica with no leader also copies only a voter's log now.
- **Cost:** A newcomer whose config lists mostly replicas that are no members starts to copy only once it is added.
- **Test:** `an_empty_replica_that_reaches_only_a_listed_test_cluster_waits_for_its_own_cluster` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without the fix.
