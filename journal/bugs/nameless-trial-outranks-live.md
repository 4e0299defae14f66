# nameless-trial-outranks-live

State: fixed. Rank 1.

- **Found by:** a model developer, by reading, while fixing [trial-spares-stop-live](trial-spares-stop-live.md).
- **How it showed:** A release before 0.3.0 formed both the live cluster and a trial that shares a number with it. Spares start on the trial's state, within the live replicas' reach. If the
  trial's log has the higher term or is longer, a live replica takes it. It was later shown on real processes, with the state of 0.2.0.
- **Cause:** Those releases gave a cluster neither a name nor an era. The answers are those of a replica that slept while its two fellows were replaced.
- **Fix:** Such a cluster is named at its upgrade, after the members in the log that it starts from. That needs no entry in the log. Until then a replica can't go by names, since one that missed a change of members would work out another.
  So it takes a log of other members only from a replica that it, or one that it knew, has heard of, and otherwise waits. A rule of members alone was not enough: a running trial's leader would still have reached the live replica.
  A trial of the very same numbers can't be told by its members, so its disk must not be a live replica's at the upgrade. The earlier release would have followed that disk too.
- **Cost:** A replica that slept through the replacement of all its fellows under an earlier release waits until it is emptied. So may all, at the upgrade, while one lists such a trial. A backup of an earlier release with other members than at the upgrade is restored under another name, so a disk from before that restore must be emptied.
- **Test:** `a_test_cluster_that_an_earlier_release_formed_replaces_no_log_of_the_same_era` in `crates/simulation/tests/scenarios/unnamed.rs`, seen to fail without the fix, and in `crates/registry/src/rule/census_tests.rs`.
  `a_replica_that_slept_through_a_replacement_is_upgraded_with_the_rest` guards the other side.
