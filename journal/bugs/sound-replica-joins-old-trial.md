# sound-replica-joins-old-trial

State: fixed. Rank 1.

- **Found by:** a model tester, on `60f8fee`.
- **How it showed:** Listed spares 4 and 5 ran an older trial of 3, 4 and 5. Live replica 3 restarted, took the trial's log, and kept its voters under the live entries. In a cut both sides acknowledged a version.
- **Cause:** The trial passed for the running majority, so the replica's own log looked like a stray. Every cluster's first entry has the same ID, so Raft never replaced the trial's.
- **Fix:** Clusters' names, as in [trial-spares-stop-live](trial-spares-stop-live.md). Two clusters with one name have the same first entry, unless
  [an earlier release formed them](nameless-trial-outranks-live.md).
- **Cost:** None more.
- **Test:** `spares_from_a_test_cluster_that_shared_a_number_disturb_no_live_replica` in `crates/simulation/tests/scenarios/strays.rs`, seen to fail without names. The tester's script holds.
